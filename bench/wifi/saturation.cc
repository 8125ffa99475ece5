// Runs one saturated case of internal/testbed/model/wifi/saturation_test.go in ns-3, and prints its throughput in Mbit/s.
// It reads the case from standard input. ns-3 gets the model's hardware: the path losses, the fading, the thresholds of
// carrier sense and the SINR of each rate. Channel access, aggregation, retries and rate control are its own.
#include <iostream>

#include "ns3/core-module.h"
#include "ns3/mobility-module.h"
#include "ns3/network-module.h"
#include "ns3/propagation-module.h"
#include "ns3/spectrum-module.h"
#include "ns3/wifi-module.h"

using namespace ns3;

// ns-3 acknowledges at up to 24 Mbit/s, and the model at 6.
static bool has_robust_acknowledgements = false;

// ThresholdErrorModel receives a chunk exactly if its SINR reaches that of the rate in docs/wifi.md.
class ThresholdErrorModel : public ErrorRateModel {
 public:
  static TypeId GetTypeId() {
    static TypeId id = TypeId("ThresholdErrorModel").SetParent<ErrorRateModel>().AddConstructor<ThresholdErrorModel>();
    return id;
  }

 private:
  double DoGetChunkSuccessRate(WifiMode mode, const WifiTxVector&, double sinr, uint64_t, uint8_t, WifiPpduField, uint16_t) const override {
    const double required_db[] = {3, 6, 8.5, 12, 15, 19, 20.5, 22, 1000, 1000};  // the model has no MCS 8 and 9
    if (mode.GetModulationClass() >= WIFI_MOD_CLASS_HT) return RatioToDb(sinr) >= required_db[mode.GetMcsValue()];
    return RatioToDb(sinr) >= required_db[has_robust_acknowledgements ? 0 : std::min<int>(7, mode.GetDataRate(20) / 6000000 - 1)];
  }
};
NS_OBJECT_ENSURE_REGISTERED(ThresholdErrorModel);

// CaptureModel lets a frame replace a weaker one at any time, as reception by SINR implies. ns-3 3.37 stays in the
// state RX after a capture during a payload, and then aborts, so this model ends that state itself.
class CaptureModel : public FrameCaptureModel {
 public:
  explicit CaptureModel(Ptr<WifiPhyStateHelper> state) : state_(state) {}
  bool IsInCaptureWindow(Time) const override { return true; }
  bool CaptureNewFrame(Ptr<Event> current, Ptr<Event> arriving) const override {
    bool is_captured = current && arriving->GetRxPowerW() > 2 * current->GetRxPowerW();
    if (is_captured && state_->IsStateRx()) state_->SwitchFromRxAbort(20);
    return is_captured;
  }

 private:
  Ptr<WifiPhyStateHelper> state_;
};

// RetryLimit gives a rate manager the model's 7 retries, and its RTS at 6 Mbit/s. Without it, ns-3 repeats an RTS for ever
// with the largest contention window, and its Minstrel allows 3 to 21 attempts and sends an RTS at up to 24 Mbit/s.
static bool has_retry_limit = true;
static int max_frame_bytes;

template <class Manager>
class RetryLimit : public Manager {
 public:
  static TypeId GetTypeId() {
    static TypeId id = TypeId("Limited" + Manager::GetTypeId().GetName()).template SetParent<Manager>().template AddConstructor<RetryLimit>();
    return id;
  }

 private:
  bool DoNeedRetransmission(WifiRemoteStation*, Ptr<const Packet>, bool) override {
    if (++failure_count_ <= 7) return true;
    if (max_frame_bytes == 0) return false;
    // After dropping an A-MPDU, ns-3 repeats a block acknowledgement request without limit and at the smallest window.
    // A saturated sender loses nothing by keeping the packets, so only the window is reset.
    Ptr<Txop> queue = this->GetMac()->GetQosTxop(AC_BE);
    queue->SetMaxCw(15);
    Simulator::ScheduleNow([queue] { queue->SetMaxCw(1023); });
    return true;
  }

  WifiTxVector DoGetRtsTxVector(WifiRemoteStation*) override {
    return WifiTxVector(WifiMode("OfdmRate6Mbps"), 0, WIFI_PREAMBLE_LONG, 800, 1, 1, 0, 20, false);
  }

  void SetupMac(const Ptr<WifiMac> mac) override {
    Manager::SetupMac(mac);
    Simulator::ScheduleNow([this, mac] { mac->GetQosTxop(AC_BE)->TraceConnectWithoutContext("CwTrace", MakeCallback(&RetryLimit::ObserveWindow, this)); });
  }

  void ObserveWindow(uint32_t slot_count, uint8_t) {
    if (slot_count == 15) failure_count_ = 0;
  }

  int failure_count_ = 0;
};

template <class Manager>
static std::string GetManagerName() {
  return (has_retry_limit ? RetryLimit<Manager>::GetTypeId() : Manager::GetTypeId()).GetName();
}

// ReservationCheck withholds an RTS from a station whose network allocation vector is set, as 802.11 requires. ns-3 3.37
// takes the sender of every RTS for the holder of the reservation, and so always answers.
struct ReservationCheck : FrameExchangeManager {
  static void ReceiveFrame(Ptr<FrameExchangeManager> manager, Ptr<const WifiPsdu> frame, RxSignalInfo signal, WifiTxVector vector, std::vector<bool> statuses) {
    bool is_reserved = (*manager).*(&ReservationCheck::m_navEnd) > Simulator::Now();
    if (!(is_reserved && frame->GetHeader(0).IsRts() && frame->GetAddr1() == manager->GetAddress())) manager->Receive(frame, signal, vector, statuses);
  }
};

// ns-3 adds 42 of the model's 100 header bytes itself.
const int kHeaderBytes = 58;
const uint32_t kQueuedPackets = 128;

static int packet_bytes;
static double warm_up_s, received_bits;

static bool CountPacket(Ptr<NetDevice>, Ptr<const Packet>, uint16_t, const Address&) {
  if (Simulator::Now() >= Seconds(warm_up_s)) received_bits += 8 * packet_bytes;
  return true;
}

static void FillQueue(Ptr<WifiNetDevice> sender, Address receiver, uint32_t packet_count) {
  for (uint32_t count = sender->GetMac()->GetTxopQueue(AC_BE)->GetNPackets(); count < packet_count; count++)
    sender->Send(Create<Packet>(packet_bytes + kHeaderBytes), receiver, 0x800);
  if (packet_count == kQueuedPackets) Simulator::Schedule(MilliSeconds(2), &FillQueue, sender, receiver, packet_count);
}

// LimitFrameTime keeps an A-MPDU within the model's 4 ms. ns-3 would allow 5.5 ms.
static void LimitFrameTime(Ptr<WifiMac> mac, uint64_t, uint64_t bits_per_second) {
  mac->SetAttribute("BE_MaxAmpduSize", UintegerValue(std::min<uint64_t>(max_frame_bytes, bits_per_second * 3960 / 8000000)));
}

int main(int argument_count, char** arguments) {
  Time::SetResolution(Time::PS);  // ns-3 3.37 can loop for ever if a frame arrives exactly when another ends.
  bool has_capture = true, has_reservation_check = true, has_own_error_model = false;
  CommandLine command_line;
  command_line.AddValue("capture", "let a stronger frame replace the one that is being received", has_capture);
  command_line.AddValue("own-error-model", "use ns-3's error rates instead of the model's thresholds", has_own_error_model);
  command_line.AddValue("retry-limit", "drop a frame after 7 retries of any kind", has_retry_limit);
  command_line.AddValue("reservation-check", "send no CTS during another reservation", has_reservation_check);
  command_line.AddValue("robust-acknowledgements", "let an acknowledgement need only the SINR of 6 Mbit/s", has_robust_acknowledgements);
  command_line.Parse(argument_count, arguments);

  int node_count, link_count, step_count, width_mhz, slot_us, mcs, has_rts;
  double step_s, power_dbm;
  std::cin >> node_count >> link_count >> step_count >> step_s >> warm_up_s >> width_mhz >> power_dbm >> slot_us >> packet_bytes >>
      max_frame_bytes >> mcs >> has_rts;
  std::vector<std::pair<int, int>> links(link_count);
  for (auto& link : links) std::cin >> link.first >> link.second;
  NodeContainer nodes(node_count);
  MobilityHelper().Install(nodes);
  auto get_mobility = [&](int index) { return nodes.Get(index)->GetObject<MobilityModel>(); };
  for (int index = 0; index < node_count; index++) {
    Vector position;
    std::cin >> position.x >> position.y >> position.z;
    get_mobility(index)->SetPosition(position);
  }
  auto path_loss = CreateObject<MatrixPropagationLossModel>();
  path_loss->SetNext(CreateObjectWithAttributes<RandomPropagationLossModel>("Variable", StringValue("ns3::NormalRandomVariable[Mean=0|Variance=4]")));
  for (int step = 0; step < step_count; step++)
    for (int a = 0; a < node_count; a++)
      for (int b = 0; b < a; b++) {
        double loss_db;
        std::cin >> loss_db;
        Simulator::Schedule(Seconds(step * step_s), &MatrixPropagationLossModel::SetLoss, path_loss, get_mobility(a), get_mobility(b), loss_db, true);
      }
  if (!std::cin) NS_FATAL_ERROR("standard input is not a whole case");

  // Only the slower spectrum model divides a signal among the 20 MHz channels of a wide one.
  auto delay = CreateObject<ConstantSpeedPropagationDelayModel>();
  auto narrow_channel = CreateObject<YansWifiChannel>();
  narrow_channel->SetPropagationLossModel(path_loss);
  narrow_channel->SetPropagationDelayModel(delay);
  YansWifiPhyHelper narrow_phy;
  narrow_phy.SetChannel(narrow_channel);
  auto wide_channel = CreateObject<MultiModelSpectrumChannel>();
  wide_channel->AddPropagationLossModel(path_loss);
  wide_channel->SetPropagationDelayModel(delay);
  SpectrumWifiPhyHelper wide_phy;
  wide_phy.SetChannel(wide_channel);
  WifiPhyHelper& phy = width_mhz == 20 ? static_cast<WifiPhyHelper&>(narrow_phy) : wide_phy;
  phy.Set("ChannelSettings", StringValue("{0, " + std::to_string(width_mhz) + ", BAND_5GHZ, 0}"));
  phy.Set("TxPowerStart", DoubleValue(power_dbm));
  phy.Set("TxPowerEnd", DoubleValue(power_dbm));
  phy.Set("RxSensitivity", DoubleValue(-130));  // a weaker signal would not interfere
  phy.SetPreambleDetectionModel("ns3::ThresholdPreambleDetectionModel", "MinimumRssi", DoubleValue(-90), "Threshold", DoubleValue(3));
  if (!has_own_error_model) phy.SetErrorRateModel("ThresholdErrorModel");

  Config::SetDefault("ns3::WifiMacQueue::MaxDelay", TimeValue(Seconds(1000)));
  Config::SetDefault("ns3::QosTxop::UseExplicitBarAfterMissedBlockAck", BooleanValue(false));
  Config::SetDefault("ns3::WifiRemoteStationManager::RtsCtsThreshold", UintegerValue(has_rts ? 0 : 4692480));
  WifiHelper wifi;
  wifi.SetStandard(WIFI_STANDARD_80211ac);
  if (mcs < 0) {
    wifi.SetRemoteStationManager(GetManagerName<MinstrelHtWifiManager>());
  } else {
    wifi.SetRemoteStationManager(GetManagerName<ConstantRateWifiManager>(), "DataMode", StringValue("VhtMcs" + std::to_string(mcs)));
  }
  WifiMacHelper mac;
  mac.SetType("ns3::AdhocWifiMac", "QosSupported", BooleanValue(true), "BE_MaxAmpduSize", UintegerValue(max_frame_bytes));
  NetDeviceContainer devices = wifi.Install(phy, mac, nodes);
  auto get_device = [&](int index) { return DynamicCast<WifiNetDevice>(devices.Get(index)); };
  for (int index = 0; index < node_count; index++) {
    get_device(index)->GetPhy()->SetSlot(MicroSeconds(slot_us));
    if (has_capture) get_device(index)->GetPhy()->SetFrameCaptureModel(CreateObject<CaptureModel>(get_device(index)->GetPhy()->GetState()));
    if (has_reservation_check)
      get_device(index)->GetPhy()->SetReceiveOkCallback(MakeBoundCallback(&ReservationCheck::ReceiveFrame, get_device(index)->GetMac()->GetFrameExchangeManager()));
    if (mcs < 0) get_device(index)->GetRemoteStationManager()->TraceConnectWithoutContext("Rate", MakeBoundCallback(&LimitFrameTime, get_device(index)->GetMac()));
    get_device(index)->SetReceiveCallback(MakeCallback(&CountPacket));
  }
  // Each link first agrees on block acknowledgements while the channel is idle.
  for (int index = 0; index < link_count; index++) {
    auto sender = get_device(links[index].first);
    Address receiver = get_device(links[index].second)->GetAddress();
    Simulator::Schedule(MilliSeconds(1 + 5 * index), &FillQueue, sender, receiver, 2);
    Simulator::Schedule(MicroSeconds(250000 + 97 * index), &FillQueue, sender, receiver, kQueuedPackets);
  }
  Simulator::Stop(Seconds(step_count * step_s));
  Simulator::Run();
  std::cout << received_bits / (step_count * step_s - warm_up_s) / 1e6 << std::endl;
  _Exit(0);  // Destroying the nodes takes longer than the run.
}
