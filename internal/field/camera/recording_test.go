package camera

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// testCamera is a Directory with a Submitter. It stands for their job ledger and their store.
type testCamera struct {
	*testing.T
	path      string
	directory *Directory
	submitter *Submitter
	requests  []service.JobRequest
	states    map[string][]byte
	errsByKey map[string]error
	// jobState is that of the jobs that statesByIndex lacks.
	jobState       job.State
	statesByIndex  map[int]job.State
	reportsByIndex map[int]*client.ReportStatus
}

func newTestCamera(t *testing.T) *testCamera {
	c := &testCamera{T: t, path: t.TempDir(), states: map[string][]byte{}, errsByKey: map[string]error{}}
	c.submitter = &Submitter{Requester: c, Pages: c, Poses: &PoseHistory{Mount: Mount{HorizontalFOVDegrees: 45, PitchDegrees: new(-90.0), DelayMS: new(0)}}}
	c.restartDirectory()
	return c
}

func (c *testCamera) restartDirectory() {
	previous := c.directory
	c.directory = &Directory{Path: c.path, Submit: c.submitter.SubmitImage, IsSubmitted: c.submitter.IsSubmitted, Segments: c, Logger: slog.New(slog.DiscardHandler), SetFault: func(error) {}}
	if previous != nil {
		c.directory.Clips = previous.Clips
	}
}

func (c *testCamera) HasJob(_ context.Context, key string) (bool, error) {
	return slices.ContainsFunc(c.requests, func(request service.JobRequest) bool { return request.IdempotencyKey == key }), nil
}

func (c *testCamera) SubmitJob(_ context.Context, request service.JobRequest) (service.Job, error) {
	err := c.errsByKey[request.IdempotencyKey]
	if err == nil {
		c.requests = append(c.requests, request)
	}
	return service.Job{}, err
}

func (c *testCamera) VisitJobs(_ context.Context, _ client.JobQuery, visit func(service.Job) bool) error {
	for index := range slices.Backward(c.requests) {
		if !visit(c.describeJob(index)) {
			break
		}
	}
	return nil
}

func (c *testCamera) AwaitJob(_ context.Context, id string, _ time.Duration) (service.Job, error) {
	for index := range c.requests {
		if current := c.describeJob(index); current.ID.String() == id {
			current.Report = c.reportsByIndex[index]
			return current, nil
		}
	}
	return service.Job{}, service.ErrNotFound
}

func (c *testCamera) describeJob(index int) service.Job {
	request := c.requests[index]
	return service.Job{Labels: request.Labels, Status: job.Status{
		ID: job.ID{Sequence: uint64(index + 1)}, IdempotencyKey: request.IdempotencyKey, SizeBytes: len(request.Input),
		State: cmp.Or(c.statesByIndex[index], c.jobState), SubmittedAt: time.Now(),
	}}
}

func (c *testCamera) LoadState(_ context.Context, name string) ([]byte, error) {
	return c.states[name], nil
}

func (c *testCamera) SaveState(name string, value []byte) { c.states[name] = value }

func (c *testCamera) writeFile(name string, content []byte, modifiedAt time.Time) {
	path := filepath.Join(c.path, name)
	require.NoError(c, os.WriteFile(path, content, 0o600))
	require.NoError(c, os.Chtimes(path, time.Time{}, modifiedAt))
}

// pollDirectory submits all that is due once the files have been unchanged for age, and returns the fault.
func (c *testCamera) pollDirectory(age time.Duration) (fault error) {
	for round := 0; round < 4 || len(c.directory.waiting) > 0; round++ {
		c.directory.nextListing = time.Time{}
		fault = c.directory.SubmitFiles(c.Context())
		for _, file := range c.directory.files {
			if round == 0 {
				file.listedAt, file.retryAt = file.listedAt.Add(-age), time.Time{}
			}
		}
	}
	c.directory.nextListing = time.Time{}
	return errors.Join(fault, c.directory.SubmitFiles(c.Context()))
}

func (c *testCamera) joinInputs() (joined []byte) {
	for _, request := range c.requests {
		joined = append(joined, request.Input...)
	}
	return joined
}

func (c *testCamera) scanRequest(index int) executor.Result {
	request := c.requests[index]
	prepared, err := request.Prepare(c.Context(), request.Kind, request.Input)
	require.NoError(c, err)
	output, err := executor.Execute(c.Context(), request.Kind, prepared.Input)
	require.NoError(c, err)
	result, err := executor.ParseResult(request.Kind, output)
	require.NoError(c, err)
	return result
}

var (
	testOrigin  = geo.Origin{Latitude: 10, Longitude: 20}
	flightStart = time.Unix(1_700_000_000, 1)
)

// recordFlight adds 20 s of flight from testOrigin to the east, at 15 m/s and 60 m.
func (c *testCamera) recordFlight() {
	for index := range 200 {
		latitude, longitude := testOrigin.Unproject(geo.Point{X: 1.5 * float64(index)})
		pose := autopilot.Pose{HeightM: 60, SpeedMPS: 15, Attitude: new(geo.NewRotation(0, 0, 0))}
		c.submitter.Poses.AddSample(flightStart.Add(time.Duration(index)*SampleInterval), thermal.Position{Latitude: latitude, Longitude: longitude}, pose)
	}
}

func insertSegment(image []byte, marker byte, parameters string) []byte {
	return slices.Concat(image[:2], binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(len(parameters)+2)), []byte(parameters), image[2:])
}

// encodeFrame returns an image of about 80 KB.
func encodeFrame(index int) []byte {
	return insertSegment(sampledata.EmptyImage, 0xfe, fmt.Sprintf("%60000d", index))
}

func TestEachFrameOfAGrowingRecordingIsSubmittedOnce(t *testing.T) {
	c := newTestCamera(t)
	var recording []byte
	for index := range 8 {
		frame := encodeFrame(index)
		c.writeFile("a.mjpeg", append(recording, frame[:70_000]...), time.Now())
		require.NoError(t, c.pollDirectory(0))
		recording = append(recording, frame...)
		c.writeFile("a.mjpeg", recording, time.Now())
		require.NoError(t, c.pollDirectory(0))
		require.True(t, bytes.Equal(recording, c.joinInputs()), "after frame %d", index)
		if index == 4 {
			c.restartDirectory()
		}
	}
	c.writeFile("copy.mjpeg", recording, time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Len(t, c.requests, 8)

	c.requests, recording = nil, slices.Concat(recording[len(recording)/8:], encodeFrame(8), encodeFrame(9))
	require.NoError(t, os.Remove(filepath.Join(c.path, "copy.mjpeg")))
	c.writeFile("a.mjpeg", recording, time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.True(t, bytes.Equal(recording, c.joinInputs()), "a longer recording has replaced the file")
}

func TestRecordingAboveTheLimitOfAJobIsSubmittedInSegments(t *testing.T) {
	c := newTestCamera(t)
	var recording []byte
	for index := 0; len(recording) <= job.MaxInputBytes; index++ {
		recording = append(recording, encodeFrame(index)...)
	}
	c.writeFile("a.mjpeg", recording, time.Now())
	for range 2 {
		require.NoError(t, c.pollDirectory(0))
		require.True(t, bytes.Equal(recording, c.joinInputs()))
		c.restartDirectory()
	}
}

func TestRecordingThatAnEarlierReleaseSubmittedIsSkipped(t *testing.T) {
	c := newTestCamera(t)
	recording := slices.Concat(encodeFrame(0), encodeFrame(1), []byte("trailer"))
	c.requests = []service.JobRequest{{Request: job.Request{IdempotencyKey: fmt.Sprintf("camera/%x", sha256.Sum256(recording))}}}
	c.writeFile("a.mjpeg", recording, time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Len(t, c.requests, 1)
}

func TestRadiometricJPEGIsSubmittedOnceWhereverItsWriterStalls(t *testing.T) {
	image := sampledata.PersonImage
	for range 640 * 512 * 2 / 40_960 {
		image = insertSegment(image, 0xe3, string(bytes.Repeat([]byte{1, 2, 3, 4}, 10_240)))
	}
	index := binary.BigEndian.AppendUint32([]byte("MPF\x00MM\x00*\x00\x00\x00\x08\x00\x01\xb0\x02\x00\x07\x00\x00\x00\x20\x00\x00\x00\x1a"+string(make([]byte, 20))+"\x00\x01\x00\x01"), uint32(len(sampledata.EmptyImage)))
	image = insertSegment(image, 0xe2, string(index)+string(make([]byte, 8)))
	whole, c := slices.Concat(image, sampledata.EmptyImage), newTestCamera(t)
	for _, length := range []int{len(image) - 5000, len(image), len(image) + 5000, len(whole)} {
		c.writeFile("a.jpg", whole[:length], time.Now())
		require.NoError(t, c.pollDirectory(0))
	}
	require.Equal(t, 1, len(c.requests))
	require.True(t, bytes.Equal(whole, c.joinInputs()), "the report has the digest of a part of the file")

	c = newTestCamera(t)
	c.writeFile("stripped.jpg", image, time.Now())
	require.NoError(t, c.pollDirectory(thumbnailTimeout))
	require.Equal(t, 1, len(c.requests), "a thumbnail that never comes delays the scan for good")
}

func TestKnownIssuePhotoWithLateTrailerHasAnotherDigest(t *testing.T) {
	knownissue.Expect(t, "a report has the digest of the bytes that the file had at its scan")
	whole, c := slices.Concat(sampledata.PersonImage, []byte("vendor data")), newTestCamera(t)
	for _, content := range [][]byte{sampledata.PersonImage, whole} {
		c.writeFile("a.jpg", content, time.Now())
		require.NoError(t, c.pollDirectory(0))
	}
	require.True(t, bytes.Equal(whole, c.joinInputs()), "the report has the digest of a part of the file")
}

func TestFileThatIsNotScannedIsAFaultUntilItIsRemoved(t *testing.T) {
	for expected, content := range map[string][]byte{
		"has over 16777216 bytes":   append([]byte("II*\x00\xff\xff\xff\x7f"), make([]byte, job.MaxInputBytes)...),
		"damaged or in an unsuppor": sampledata.PersonImage[:5000],
		"is empty":                  nil,
	} {
		c := newTestCamera(t)
		c.writeFile("a.tif", content, time.Now())
		require.ErrorContains(t, c.pollDirectory(batch.IncompleteTimeout), expected)
		require.NoError(t, os.Remove(filepath.Join(c.path, "a.tif")))
		require.NoError(t, c.pollDirectory(0))
	}
}

func TestUnreadableFileIsAFaultAndIsTriedAgain(t *testing.T) {
	c := newTestCamera(t)
	path := filepath.Join(c.path, "a.jpg")
	c.writeFile("a.jpg", sampledata.PersonImage, flightStart)
	require.NoError(t, c.directory.listFiles(time.Now()))
	c.directory.files[path].path = c.path // not even root can read a directory
	require.ErrorContains(t, c.pollDirectory(0), "is not scanned")
	c.directory.files[path].path = path
	c.directory.files[path].retryAt = time.Time{}
	require.NoError(t, c.pollDirectory(0))
	require.Len(t, c.requests, 1)
}

func TestStalledReadIsAFault(t *testing.T) {
	t.Parallel()
	c, pipePath := newTestCamera(t), filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	c.writeFile("a.jpg", sampledata.PersonImage, flightStart)
	require.NoError(t, c.directory.listFiles(time.Now()))
	c.directory.files[filepath.Join(c.path, "a.jpg")].path = pipePath // opening it blocks until it has a writer
	faults, done := make(chan error, 2), make(chan error)
	c.directory.SetFault = func(err error) { faults <- err }
	go func() { done <- c.directory.SubmitFiles(t.Context()) }()
	select {
	case fault := <-faults:
		require.ErrorContains(t, fault, "has not answered")
	case <-time.After(stallTimeout + time.Minute):
		t.Fatal("no fault was raised")
	}
	require.NoError(t, os.WriteFile(pipePath, nil, 0o600))
	require.NoError(t, <-done)
}

func TestDamagedJobKeyBlocksNoImage(t *testing.T) {
	c := newTestCamera(t)
	for index := range 3 {
		c.writeFile(fmt.Sprintf("%d.jpg", index), encodeFrame(index), flightStart.Add(time.Duration(index)*time.Second))
	}
	for _, key := range []string{formatKey(sha256.Sum256(encodeFrame(1))), formatKey(sha256.Sum256(encodeFrame(2))), formatKey(sha256.Sum256(encodeFrame(2))) + retryKeySuffix} {
		c.errsByKey[key] = store.ErrCorrupt
	}
	for range 2 {
		require.ErrorContains(t, c.pollDirectory(0), "2.jpg is not scanned")
		require.True(t, bytes.Equal(slices.Concat(encodeFrame(1), encodeFrame(0)), c.joinInputs()))
		c.restartDirectory()
	}
}

func TestFailedScanIsAFault(t *testing.T) {
	c := newTestCamera(t)
	require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{Name: "a.jpg", File: sampledata.EmptyImage}))
	auditor := &Auditor{Ledger: c}
	c.jobState, c.statesByIndex = job.Succeeded, map[int]job.State{0: job.Pending}
	require.NoError(t, auditor.CheckJobs(t.Context()))
	for index := range 1000 {
		require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{File: fmt.Append(nil, index)}))
	}
	require.NoError(t, auditor.CheckJobs(t.Context()))
	c.statesByIndex[0] = job.Failed
	for _, current := range []*Auditor{auditor, auditor, {Ledger: c}} {
		require.ErrorContains(t, current.CheckJobs(t.Context()), "a.jpg was not scanned")
	}
}

func requireCovered(t *testing.T, result executor.Result, eastM float64) {
	t.Helper()
	position := result.Detections[0].Position
	require.Less(t, testOrigin.Project(position.Latitude, position.Longitude).Distance(geo.Point{X: eastM}), position.UncertaintyM)
}

func TestUncertaintyCoversTheUnknownTimeOfAnExposure(t *testing.T) {
	c := newTestCamera(t)
	c.recordFlight()
	c.writeFile("card.jpg", sampledata.PersonImage, flightStart.Add(4*time.Second).Truncate(2*time.Second))
	require.NoError(t, c.pollDirectory(0))
	requireCovered(t, c.scanRequest(0), 15*5.9)

	stream := Stream{Submit: c.submitter.SubmitImage, Poses: c.submitter.Poses, SetFault: func(error) {}}
	stream.submitFrame(t.Context(), newStreamFrame(insertSegment(sampledata.PersonImage, 0xfe, "delayed"), flightStart.Add(10*time.Second), 5*time.Second))
	requireCovered(t, c.scanRequest(1), 15*5)

	c.writeFile("recording.mjpeg", slices.Concat(insertSegment(sampledata.PersonImage, 0xfe, "first"), sampledata.EmptyImage), flightStart.Add(15*time.Second))
	require.NoError(t, c.pollDirectory(0))
	result := c.scanRequest(2)
	require.Nil(t, result.Detections[0].Position)
	require.Contains(t, result.Warnings, estimatedPositionWarning)
}

func addXMP(image []byte, properties string) []byte {
	return insertSegment(image, 0xe1, "http://ns.adobe.com/xap/1.0/\x00"+`<rdf:RDF xmlns:rdf="rdf"><rdf:Description `+properties+`/></rdf:RDF>`)
}

func TestFileAndAutopilotEachSupplyAPartOfThePose(t *testing.T) {
	c := newTestCamera(t)
	c.recordFlight()
	image := Image{File: addXMP(sampledata.PersonImage, `GimbalYawDegree="90" GimbalPitchDegree="-45" GimbalRollDegree="0"`), WrittenAt: flightStart.Add(2 * time.Second)}
	require.NoError(t, c.submitter.SubmitImage(t.Context(), image))
	requireCovered(t, c.scanRequest(0), 30+60)

	located := &thermal.Camera{Position: c.submitter.Poses.FindCamera(image.WrittenAt, 0, 0).Position}
	require.InDelta(t, 7.5, located.FillFrom(c.submitter.Poses.FindCamera(image.WrittenAt, 0, 0)).PositionErrorM, 0.5)
}

func TestFixedCameraIgnoresAGimbal(t *testing.T) {
	vehicle := autopilot.Pose{Attitude: new(geo.NewRotation(0, 0, 0)), Gimbal: new(geo.NewRotation(1, -0.4, 0))}
	require.InDelta(t, -80, Mount{PitchDegrees: new(-80.0)}.computeCamera(thermal.Position{}, vehicle).Pose.Pitch, 1e-6)
}

func TestLostFramesRemainAFaultAfterTheNextFrame(t *testing.T) {
	c := newTestCamera(t)
	var fault error
	stream := Stream{Submit: c.submitter.SubmitImage, Poses: c.submitter.Poses, Logger: c.directory.Logger, SetFault: func(err error) { fault = err }}
	stream.recordLoss("the video has no frames")
	stream.submitFrame(t.Context(), newStreamFrame(sampledata.EmptyImage, flightStart, 0))
	require.ErrorContains(t, fault, "the video has no frames")
	stream.lostAt = stream.lostAt.Add(-lossLifetime)
	stream.submitFrame(t.Context(), newStreamFrame(sampledata.EmptyImage, flightStart, 0))
	require.NoError(t, fault)
}

func TestVideoIsSubmittedOnceDespiteDamageCopiesAndRestarts(t *testing.T) {
	clip := samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart")
	_, _ = rand.NewChaCha8([32]byte{}).Read(clip[len(clip)/2:][:len(clip)/10])
	c := newTestCamera(t)
	c.directory.Clips = c
	c.writeFile("a.SRT", samplevideo.FormatTelemetry(), flightStart)
	c.writeFile("a.mp4", clip, flightStart)
	require.ErrorContains(t, c.pollDirectory(clipSettleDelay), "a.mp4: not scanned from")
	require.NotEmpty(t, c.requests)

	c.requests = nil // no frame is recognized by its own digest
	c.restartDirectory()
	c.writeFile("copy.mp4", clip, time.Now())
	require.ErrorContains(t, c.pollDirectory(clipSettleDelay), "a.mp4: not scanned from")
	require.Empty(t, c.requests)
}

func newStreamFrame(content []byte, receivedAt time.Time, maxDelay time.Duration) video.Frame {
	return video.Frame{JPEG: content, ReceivedAt: receivedAt, MaxDelay: maxDelay}
}

// encodeStack returns a TIFF file with one page for each of the JPEG images. Each page's directory precedes its samples.
func encodeStack(t *testing.T, images ...[]byte) []byte {
	const directoryBytes = 2 + 5*12 + 4
	order, file := binary.LittleEndian, []byte("II*\x00\x08\x00\x00\x00")
	for index, encoded := range images {
		picture, err := jpeg.Decode(bytes.NewReader(encoded))
		require.NoError(t, err)
		samples, start := picture.(*image.Gray).Pix, len(file)+directoryBytes
		file = order.AppendUint16(file, 5)
		for _, field := range [][2]int{{256, 640}, {257, 512}, {258, 8}, {273, start}, {279, len(samples)}} {
			file = order.AppendUint32(order.AppendUint32(order.AppendUint16(order.AppendUint16(file, uint16(field[0])), 4), 1), uint32(field[1]))
		}
		file = append(order.AppendUint32(file, uint32((start+len(samples))*min(len(images)-1-index, 1))), samples...)
	}
	return file
}

func TestEachPageOfAGrowingTIFFIsScannedOnce(t *testing.T) {
	c := newTestCamera(t)
	c.recordFlight()
	pages := [][]byte{sampledata.PersonImage, sampledata.EmptyImage, sampledata.PersonImage}
	for index := range pages {
		c.writeFile("a.tif", encodeStack(t, pages[:index+1]...), flightStart.Add(time.Duration(index+1)*4*time.Second))
		require.NoError(t, c.pollDirectory(0))
	}
	require.Equal(t, executor.VerdictNobodyFound, c.scanRequest(1).GetVerdictIgnoringResolution())
	result := c.scanRequest(2)
	require.Equal(t, []int{1, 2}, []int{len(result.Detections), result.Detections[0].Frame})
	requireCovered(t, result, 15*12)
	c.restartDirectory()
	c.writeFile("a.tif", encodeStack(t, append(pages, sampledata.EmptyImage)...), time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Equal(t, executor.VerdictNobodyFound, c.scanRequest(3).GetVerdictIgnoringResolution())
}

func TestFisheyeLensDoesNotFailTheScan(t *testing.T) {
	c := newTestCamera(t)
	c.submitter.Poses.Mount.HorizontalFOVDegrees = 165
	c.recordFlight()
	require.NoError(t, c.submitter.SubmitImage(t.Context(), Image{File: sampledata.PersonImage, WrittenAt: flightStart}))
	require.Equal(t, executor.VerdictPeopleFound, c.scanRequest(0).Verdict)
}

func TestOnlyTheFramesOfDeliveredReportsAreSkippedWithANewStore(t *testing.T) {
	c, path := newTestCamera(t), filepath.Join(t.TempDir(), "reports.txt")
	for frameCount := 2; frameCount <= 8; frameCount += 2 {
		c.writeFile("a.mjpeg", encodeRecording(frameCount), time.Now())
		require.NoError(t, c.pollDirectory(0))
	}
	require.NoError(t, os.WriteFile(path, []byte("camera/torn 12"), 0o600))
	log, err := LoadReportLog(path)
	require.NoError(t, err)
	auditor := &Auditor{Ledger: c, Reports: log, Pages: c}
	c.reportsByIndex = map[int]*client.ReportStatus{1: {State: client.ReportDelivered, CommandPostHasSummary: true}, 2: {State: client.ReportStored}}
	for _, c.jobState = range []job.State{job.Pending, job.Succeeded} {
		require.NoError(t, auditor.CheckJobs(t.Context()))
	}

	c = newTestCamera(t)
	log, err = LoadReportLog(path)
	require.NoError(t, err)
	c.submitter.Reports, c.directory.Reports = log, log
	recording := encodeRecording(8)
	c.writeFile("a.mjpeg", recording, time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.True(t, bytes.Equal(slices.Concat(recording[:len(recording)/4], recording[len(recording)/2:]), c.joinInputs()))
}

func encodeRecording(frameCount int) (recording []byte) {
	for index := range frameCount {
		recording = append(recording, encodeFrame(index)...)
	}
	return recording
}

func TestDamagedFrameDoesNotHoldBackTheFramesAfterIt(t *testing.T) {
	c, recording := newTestCamera(t), slices.Concat(encodeFrame(0), encodeFrame(1)[:70_000], encodeFrame(2))
	c.writeFile("a.mjpeg", recording, time.Now())
	require.ErrorContains(t, c.pollDirectory(0), "damaged")
	require.True(t, bytes.Equal(recording, c.joinInputs()))
}

func TestRecordingThatGrowsBetweenAnyTwoListingsIsScanned(t *testing.T) {
	c, frameBytes := newTestCamera(t), len(encodeFrame(0))
	c.recordFlight()
	recording := slices.Concat(encodeRecording(9), sampledata.PersonImage, encodeRecording(30))
	for second := 1; second <= 10; second++ { // a write never ends at the end of a frame
		c.writeFile("a.mjpeg", recording[:3*second*frameBytes+500], flightStart.Add(time.Duration(second)*time.Second))
		for _, file := range c.directory.files {
			file.changedAt = file.changedAt.Add(-maxGrowthDelay)
		}
		require.NoError(t, c.directory.listFiles(time.Now()))
		c.directory.nextListing = time.Now().Add(time.Hour)
		require.NoError(t, c.directory.SubmitFiles(t.Context()))
	}
	require.Equal(t, 5, len(c.requests))
	require.True(t, bytes.HasPrefix(recording, c.joinInputs()))
	requireCovered(t, c.scanRequest(1), 15*3)
}

func TestIntactImageDoesNotWaitForTheDataAfterIt(t *testing.T) {
	c := newTestCamera(t)
	c.writeFile("a.jpg", slices.Concat(sampledata.PersonImage, make([]byte, 100_000)), time.Now())
	require.ErrorContains(t, c.pollDirectory(0), "damaged")
	require.Equal(t, 1, len(c.requests))
}

func TestSlowCopyOfARecordingIsNotSubmitted(t *testing.T) {
	c, recording := newTestCamera(t), encodeRecording(70)
	c.writeFile("a.mjpeg", recording, time.Now())
	require.NoError(t, c.pollDirectory(0))
	c.restartDirectory()
	for _, percent := range []int{2, 10, 25, 33, 40, 50, 77, 85, 90, 100} {
		c.writeFile("copy.mjpeg", recording[:len(recording)*percent/100], time.Now())
		require.NoError(t, c.pollDirectory(0))
		require.True(t, bytes.Equal(recording, c.joinInputs()), "at %d%%", percent)
	}
	c.writeFile("copy.mjpeg", encodeRecording(72), time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.True(t, bytes.Equal(encodeRecording(72), c.joinInputs()))
}

func TestPhotoWithATrailerOrASecondBandGetsAGroundPosition(t *testing.T) {
	const fieldCount, samplesStart = 6, 8 + 2 + 6*12 + 4
	order, stack := binary.LittleEndian, encodeStack(t, sampledata.PersonImage)
	bands := order.AppendUint16(slices.Clone(stack[:8]), fieldCount)
	for _, field := range [fieldCount][2]uint32{{256, 640}, {257, 512}, {258, 8}, {273, samplesStart}, {277, 2}, {279, 2 * 640 * 512}} {
		bands = order.AppendUint32(order.AppendUint32(order.AppendUint32(bands, 4<<16|field[0]), 1), field[1])
	}
	bands = order.AppendUint32(bands, 0)
	for _, sample := range stack[len(stack)-640*512:] {
		bands = append(bands, sample, sample/2)
	}
	trailed := slices.Concat(sampledata.PersonImage, bytes.Repeat([]byte("vendor"), 4000))
	for name, content := range map[string][]byte{"a.tif": bands, "a.jpg": trailed, "a.mjpeg": trailed} {
		c := newTestCamera(t)
		c.recordFlight()
		c.writeFile(name, content, flightStart.Add(4*time.Second))
		_ = c.pollDirectory(0) // a trailer is a fault
		assert.Equal(t, name != "a.mjpeg", c.scanRequest(0).Detections[0].Position != nil, name)
	}
}

func TestFirstPageOfATIFFIsNotScannedAgainAfterARestart(t *testing.T) {
	c := newTestCamera(t)
	c.writeFile("a.tif", encodeStack(t, sampledata.PersonImage), time.Now())
	require.NoError(t, c.pollDirectory(0))
	c.restartDirectory()
	c.writeFile("a.tif", encodeStack(t, sampledata.PersonImage, sampledata.EmptyImage), time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Equal(t, executor.VerdictNobodyFound, c.scanRequest(1).GetVerdictIgnoringResolution())
}

// growTIFFAndEnroll returns a camera with an empty store. Its predecessor scanned a TIFF file after each of pages, and delivered only the report of one.
func growTIFFAndEnroll(t *testing.T, deliveredIndex int, pages ...[]byte) *testCamera {
	c, path := newTestCamera(t), filepath.Join(t.TempDir(), "reports.txt")
	for index := range pages {
		c.writeFile("a.tif", encodeStack(t, pages[:index+1]...), time.Now())
		require.NoError(t, c.pollDirectory(0))
	}
	log, err := LoadReportLog(path)
	require.NoError(t, err)
	c.reportsByIndex = map[int]*client.ReportStatus{deliveredIndex: {State: client.ReportDelivered, CommandPostHasSummary: true}}
	auditor := &Auditor{Ledger: c, Reports: log, Pages: c}
	for _, c.jobState = range []job.State{job.Pending, job.Succeeded} {
		require.NoError(t, auditor.CheckJobs(t.Context()))
	}
	c = newTestCamera(t)
	log, err = LoadReportLog(path)
	require.NoError(t, err)
	c.submitter.Reports, c.directory.Reports = log, log
	return c
}

func TestGrownTIFFIsNotReportedAgainAfterANewEnrollment(t *testing.T) {
	c := growTIFFAndEnroll(t, 0, sampledata.PersonImage)
	c.writeFile("a.tif", encodeStack(t, sampledata.PersonImage, sampledata.EmptyImage), time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Equal(t, executor.VerdictNobodyFound, c.scanRequest(0).GetVerdictIgnoringResolution())

	c = growTIFFAndEnroll(t, 0, sampledata.PersonImage)
	c.writeFile("a.tif", encodeStack(t, sampledata.PersonImage), time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Empty(t, c.requests)
}

func TestPageWithAnUndeliveredReportIsScannedAfterANewEnrollment(t *testing.T) {
	for deliveredIndex := range 2 {
		c := growTIFFAndEnroll(t, deliveredIndex, sampledata.PersonImage, sampledata.PersonImage)
		c.writeFile("a.tif", encodeStack(t, sampledata.PersonImage, sampledata.PersonImage), time.Now())
		require.NoError(t, c.pollDirectory(0))
		if assert.Len(t, c.requests, 1) {
			detections := c.scanRequest(0).Detections
			assert.Len(t, detections, 1)
			assert.Equal(t, 1-deliveredIndex, detections[0].Frame)
		}
	}
}

func TestTIFFWhoseMetadataChangesAfterItsReportIsScannedAgain(t *testing.T) {
	c := growTIFFAndEnroll(t, 0, sampledata.PersonImage)
	changed := encodeStack(t, sampledata.PersonImage)
	changed[12] = 3 // the type of the width field becomes SHORT
	c.writeFile("a.tif", changed, time.Now())
	require.NoError(t, c.pollDirectory(0))
	require.Equal(t, executor.VerdictPeopleFound, c.scanRequest(0).Verdict)
}
