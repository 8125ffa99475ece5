// Carries Ethernet frames between file descriptors over ns-3's 802.11a model, in real time. See docs/wifi.md.
//
// Usage: air SIGNAL_FILE NODES DRONES START_UNIX_NS RANGE_M
//
// Descriptor 3 is a Unix socket on which each radio arrives as a RadioHeader with one descriptor. SIGNAL_FILE
// holds one step per 250 ms from START_UNIX_NS, in native floats: x and y of each node, then for each band the
// received power in dBm of each ordered pair. At the end of the file, the program prints the p99 of its lag in ms.
// It keeps each node's channel survey in SIGNAL_FILE.survey-N (N is the index of the node), in the format of radio.survey_file.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstring>
#include <fstream>
#include <iostream>
#include <vector>

#include "ns3/core-module.h"
#include "ns3/mobility-module.h"
#include "ns3/network-module.h"
#include "ns3/propagation-module.h"
#include "ns3/wifi-module.h"

using namespace ns3;

namespace {

constexpr int kControlSocket = 3;
constexpr int kMeshBand = 0, kBandCount = 2;
constexpr int kEthernetHeaderBytes = 14, kAddressBytes = 6;
constexpr int64_t kStepNanoseconds = 250'000'000;
constexpr int kPollMicroseconds = 250, kPollsPerSurvey = 16;

struct RadioHeader {
  uint32_t node_index, band;
  uint8_t address[kAddressBytes];
};

struct Radio {
  int descriptor, survey_descriptor;
  uint32_t band;
  Ptr<WifiNetDevice> device;
  long busy_poll_count = 0, transmit_poll_count = 0;
};

size_t node_count;
NodeContainer nodes;
std::vector<Radio> radios;
std::vector<float> step_values;
std::ifstream signal_file;
std::vector<double> lags_ms;
int64_t run_start_ns;
int poller;

int64_t ReadWallClock() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

// TracedLoss reads the received power from the current step. A node's index is stored as its height in mm.
class TracedLoss : public PropagationLossModel {
 public:
  explicit TracedLoss(int band) : band_(band) {}

 private:
  static size_t GetIndex(Ptr<MobilityModel> model) { return std::lround(model->GetPosition().z * 1000); }
  double DoCalcRxPower(double, Ptr<MobilityModel> a, Ptr<MobilityModel> b) const override {
    return step_values[2 * node_count + (band_ * node_count + GetIndex(a)) * node_count + GetIndex(b)];
  }
  int64_t DoAssignStreams(int64_t) override { return 0; }
  int band_;
};

void LoadStep(int64_t start_ns) {
  int64_t step = (run_start_ns + Simulator::Now().GetNanoSeconds() - start_ns) / kStepNanoseconds;
  std::streamsize step_bytes = step_values.size() * sizeof(float);
  if (!signal_file.seekg(step * step_bytes).read(reinterpret_cast<char*>(step_values.data()), step_bytes)) {
    Simulator::Stop();
    return;
  }
  for (size_t index = 0; index < node_count; index++) {
    nodes.Get(index)->GetObject<MobilityModel>()->SetPosition({step_values[2 * index], step_values[2 * index + 1], index / 1000.0});
  }
  Simulator::Schedule(NanoSeconds(kStepNanoseconds), &LoadStep, start_ns);
}

// SurveyRadios samples each radio's carrier sense. A survey line has a fixed width, so it is replaced in place.
void SurveyRadios(long poll_count) {
  for (size_t index = 0; index < radios.size(); index++) {
    Radio& radio = radios[index];
    radio.busy_poll_count += !radio.device->GetPhy()->IsStateIdle();
    radio.transmit_poll_count += radio.device->GetPhy()->IsStateTx();
    if ((poll_count + index) % kPollsPerSurvey != 0) continue;
    char line[64];
    int length = snprintf(line, sizeof line, "%-6s %u %9ld %9ld %9ld\n", radio.band == kMeshBand ? "mesh" : "access", 5180 + 20 * radio.band,
                          poll_count * kPollMicroseconds / 1000, radio.busy_poll_count * kPollMicroseconds / 1000,
                          radio.transmit_poll_count * kPollMicroseconds / 1000);
    NS_ABORT_MSG_IF(pwrite(radio.survey_descriptor, line, length, radio.band == kMeshBand ? length : 0) != length, "cannot write a survey");
  }
}

void PollRadios() {
  // Busy-waiting keeps the lag lower than ns-3's real-time scheduler, which sleeps before every event.
  int64_t due_ns = run_start_ns + Simulator::Now().GetNanoSeconds();
  while (ReadWallClock() < due_ns) {
  }
  lags_ms.push_back((ReadWallClock() - due_ns) / 1e6);
  SurveyRadios(lags_ms.size());
  epoll_event events[64];
  for (int index = epoll_wait(poller, events, 64, 0) - 1; index >= 0; index--) {
    const Radio& radio = radios[events[index].data.u32];
    uint8_t frame[2048];
    ssize_t length;
    while ((length = read(radio.descriptor, frame, sizeof frame)) > kEthernetHeaderBytes) {
      Mac48Address destination;
      destination.CopyFrom(frame);
      radio.device->Send(Create<Packet>(frame + kEthernetHeaderBytes, length - kEthernetHeaderBytes), destination, frame[12] << 8 | frame[13]);
    }
    if (length == 0) epoll_ctl(poller, EPOLL_CTL_DEL, radio.descriptor, nullptr);
  }
  Simulator::Schedule(MicroSeconds(kPollMicroseconds), &PollRadios);
}

bool DeliverFrame(int descriptor, Ptr<NetDevice>, Ptr<const Packet> packet, uint16_t protocol, const Address& source,
                  const Address& destination, NetDevice::PacketType type) {
  if (type == NetDevice::PACKET_OTHERHOST) return true;
  uint8_t frame[2048];
  Mac48Address::ConvertFrom(destination).CopyTo(frame);
  Mac48Address::ConvertFrom(source).CopyTo(frame + kAddressBytes);
  frame[12] = protocol >> 8, frame[13] = protocol;
  size_t length = kEthernetHeaderBytes + packet->CopyData(frame + kEthernetHeaderBytes, sizeof frame - kEthernetHeaderBytes);
  return write(descriptor, frame, length) > 0;
}

int ReceiveRadio(RadioHeader* header) {
  iovec vector{header, sizeof *header};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))];
  msghdr message{nullptr, 0, &vector, 1, control, sizeof control, 0};
  NS_ABORT_MSG_IF(recvmsg(kControlSocket, &message, 0) <= 0 || !CMSG_FIRSTHDR(&message), "expected a radio's descriptor");
  int descriptor;
  std::memcpy(&descriptor, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof descriptor);
  return descriptor;
}

void AddRadio(YansWifiPhyHelper (&bands)[kBandCount], double range_m, const std::string& signal_path) {
  RadioHeader header;
  int descriptor = ReceiveRadio(&header);
  WifiHelper wifi;
  wifi.SetStandard(WIFI_STANDARD_80211a);
  wifi.SetRemoteStationManager("ns3::MinstrelWifiManager");
  WifiMacHelper mac;
  mac.SetType("ns3::AdhocWifiMac");
  auto device = DynamicCast<WifiNetDevice>(wifi.Install(bands[header.band], mac, nodes.Get(header.node_index)).Get(0));
  Mac48Address address;
  address.CopyFrom(header.address);
  device->SetAddress(address);
  device->GetMac()->GetFrameExchangeManager()->SetAddress(address);  // it decides which frames to acknowledge
  // The coverage class: 3 us of slot time for each 450 m, without which acknowledgements time out.
  device->GetPhy()->SetSlot(MicroSeconds(9 + 3 * std::ceil(range_m / 450)));
  device->SetPromiscReceiveCallback(MakeBoundCallback(&DeliverFrame, descriptor));
  fcntl(descriptor, F_SETFL, O_NONBLOCK);
  epoll_event event{EPOLLIN, {.u32 = static_cast<uint32_t>(radios.size())}};
  epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event);
  std::string survey_path = signal_path + ".survey-" + std::to_string(header.node_index);
  radios.push_back({descriptor, open(survey_path.c_str(), O_WRONLY | O_CREAT, 0644), header.band, device});
}

}  // namespace

int main(int argument_count, char** arguments) {
  NS_ABORT_MSG_IF(argument_count != 6, "usage: air SIGNAL_FILE NODES DRONES START_UNIX_NS RANGE_M");
  signal_file.open(arguments[1], std::ios::binary);
  node_count = std::stoul(arguments[2]);
  step_values.resize(2 * node_count + kBandCount * node_count * node_count);
  nodes.Create(node_count);
  MobilityHelper().Install(nodes);
  YansWifiPhyHelper bands[kBandCount];
  for (int band = kMeshBand; band < kBandCount; band++) {
    auto channel = CreateObject<YansWifiChannel>();
    channel->SetPropagationLossModel(CreateObject<TracedLoss>(band));
    channel->SetPropagationDelayModel(CreateObject<ConstantSpeedPropagationDelayModel>());
    bands[band].SetChannel(channel);
  }
  poller = epoll_create1(0);
  while (radios.size() < node_count + std::stoul(arguments[3])) AddRadio(bands, std::stod(arguments[5]), arguments[1]);
  run_start_ns = ReadWallClock();
  LoadStep(std::stoll(arguments[4]));
  Simulator::ScheduleNow(&PollRadios);
  Simulator::Run();
  std::sort(lags_ms.begin(), lags_ms.end());
  std::cout << lags_ms[lags_ms.size() * 99 / 100] << std::endl;
  _exit(0);
}
