package field

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

const backupTimeout = time.Minute

// backupFixture is a mission with the post h0 and the rescuer h1, of which one device runs at a time.
type backupFixture struct {
	*testing.T
	directory string
	endpoint  client.Endpoint
	stop      func()
}

func newBackupFixture(t *testing.T) *backupFixture {
	f := &backupFixture{T: t, directory: t.TempDir(), stop: func() {}}
	t.Setenv(client.ProfileVariable, f.getPath("profile.json"))
	t.Cleanup(func() { f.stop() })
	mission, err := identity.GenerateMission(1, []identity.Device{{ID: mesh.HandheldID(0), Callsign: "Base", Role: identity.RoleCommandPost}, {ID: mesh.HandheldID(1), Callsign: "Ana"}})
	require.NoError(t, err)
	require.NoError(t, mission.Save(f.getPath("mission")))
	return f
}

func (f *backupFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// startHandheld stops the previous device.
func (f *backupFixture) startHandheld(id, dataDirectory string) {
	f.stop()
	addresses := loopback.ReserveAddresses(f, 2)
	text := fmt.Sprintf("id: %s\ndata_directory: %s\napi: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s]}", id, dataDirectory, addresses[0], addresses[1])
	config, err := LoadHandheldConfig(writeFile(f.T, f.getPath("handheld.yaml"), text))
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- RunHandheld(ctx, config, slog.New(slog.DiscardHandler)) }()
	f.stop = func() {
		f.stop = func() {}
		cancel()
		require.NoError(f, <-result)
	}
	require.Eventually(f, func() bool {
		profile, err := client.LoadProfile()
		if err == nil && len(profile.Endpoints) > 0 {
			f.endpoint = profile.Endpoints[0]
		}
		return err == nil && len(profile.Endpoints) > 0
	}, backupTimeout, 10*time.Millisecond)
}

func (f *backupFixture) request(method, path, body string) []byte {
	request, err := http.NewRequestWithContext(f.Context(), method, f.endpoint.URL+path, strings.NewReader(body))
	require.NoError(f, err)
	request.Header.Set("Authorization", "Bearer "+f.endpoint.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return content
}

func (f *backupFixture) waitForText(path, expected string) {
	f.Helper()
	require.Eventually(f, func() bool { return bytes.Contains(f.request(http.MethodGet, path, ""), []byte(expected)) }, backupTimeout, 20*time.Millisecond, "%s lacks %q", path, expected)
}

func (f *backupFixture) restoreArchive(archive []byte, dataDirectory string) RestoreResult {
	result, err := Restoration{DataDirectory: f.getPath(dataDirectory)}.RestoreArchive(f.Context(), bytes.NewReader(archive))
	require.NoError(f, err)
	return result
}

func (f *backupFixture) copyDirectory(source, target string) {
	require.NoError(f, exec.Command("cp", "-a", f.getPath(source)+"/.", f.getPath(target)).Run())
}

func TestBackupOfAnotherDeviceIsUsedByItsReplacementAndIsAFaultElsewhere(t *testing.T) {
	f := newBackupFixture(t)
	f.startHandheld("h0", "data")
	f.request(http.MethodPost, "/v1/handhelds/h0/messages", `{"to":["all"],"content_type":"`+client.ContentTypeMarker+`","data":{"uid":"a","name":"Mill","position":{"latitude":1,"longitude":1}}}`)
	f.waitForText("/v1/handhelds/h0/incidents", "Mill")
	archive, lostToken := f.request(http.MethodGet, "/v1/backup", ""), f.endpoint.Token

	f.restoreArchive(archive, "other")
	for range 2 {
		f.startHandheld("h1", "other")
		f.waitForText("/healthz", "it is from h0, which this handheld has not replaced")
		require.NotEqual(t, lostToken, f.endpoint.Token)
	}

	f.stop()
	registry, err := identity.OpenRegistry(f.getPath("mission"))
	require.NoError(t, err)
	_, err = registry.Replace(mesh.HandheldID(0))
	require.NoError(t, err)
	f.restoreArchive(archive, "replacement")
	for range 2 {
		f.startHandheld("h2", "replacement")
		f.waitForText("/v1/handhelds/h2/incidents", "Mill")
		require.NotEqual(t, lostToken, f.endpoint.Token)
		require.Eventually(t, func() bool {
			_, err := os.Stat(f.getPath("replacement/" + restoredStoresName))
			return os.IsNotExist(err)
		}, backupTimeout, 10*time.Millisecond)
		require.NotContains(t, string(f.request(http.MethodGet, "/healthz", "")), "backup")
	}
}

func TestBackupHasNoKeyAndNoLiveStoreAndNamesWhatItSkips(t *testing.T) {
	for _, dataDirectory := range []string{"data", "mission", "."} {
		f := newBackupFixture(t)
		f.startHandheld("h0", dataDirectory)
		data := f.getPath(dataDirectory)
		require.NoError(t, os.Symlink(f.getPath("mission/devices/h0.key"), filepath.Join(data, "link")))
		require.NoError(t, os.Symlink(f.getPath("mission/devices"), filepath.Join(data, "directory-link")))
		require.NoError(t, os.Mkdir(filepath.Join(data, "0123456789abcdef-d0cam"), 0o700))
		writeFile(t, filepath.Join(data, "0123456789abcdef-d0cam", "00000001.data"), "live file of a camera")
		archive := f.request(http.MethodGet, "/v1/backup", "")
		require.False(t, bytes.Contains(archive, []byte("KEY-----")) && bytes.Contains(archive, []byte("SWARMNET")), dataDirectory)
		require.False(t, bytes.Contains(archive, []byte("live file of a camera")))
		f.stop()
		require.Equal(t, []backup.SkippedFile{{Path: "directory-link", Cause: errLink.Error()}, {Path: "link", Cause: errLink.Error()}}, f.restoreArchive(archive, "restored").SkippedFiles)
	}
}

func TestRestoreOmitsAnUnreadableFileAndTheLiveFilesOfAStore(t *testing.T) {
	f, name := newBackupFixture(t), "0123456789abcdef-d0cam"
	require.NoError(t, os.MkdirAll(f.getPath("data/unreadable"), 0o700))
	writeFile(t, f.getPath("data/video"), "frames")
	files, err := listBackupFiles(f.getPath("data"), f.getPath("mission"))
	require.NoError(t, err)
	defer func() { require.NoError(t, files.root.Close()) }()
	files.listed = append([]listedFile{{path: "unreadable"}}, files.listed...) // even root cannot read a directory

	config, err := openStoreConfig(f.getPath("source"))
	require.NoError(t, err)
	source, err := store.OpenImporter(config)
	require.NoError(t, err)
	snapshot := source.TakeSnapshot()
	var archive bytes.Buffer
	stream := backup.NewWriter(&archive, backup.Header{StoreNames: []string{name}})
	require.NoError(t, stream.WriteFile(name+"/00000001.data", strings.NewReader("as the sixth release copied it")))
	require.NoError(t, stream.WriteFile("unreadable", strings.NewReader("the part before a bad sector")))
	require.NoError(t, files.writeFiles(stream))
	require.NoError(t, stream.Finish(stream.WriteStore(name, snapshot), files.skipped...))
	require.NoError(t, snapshot.Close())
	require.NoError(t, source.Close())

	result := f.restoreArchive(archive.Bytes(), "restored")
	require.Equal(t, 1, result.FileCount)
	require.Equal(t, "unreadable", result.SkippedFiles[0].Path)
	require.FileExists(t, f.getPath("restored/video"))
	require.NoFileExists(t, f.getPath("restored/unreadable"))
	require.NoFileExists(t, f.getPath("restored/"+name+"/00000001.data"))
	_, err = Restoration{DataDirectory: f.getPath("second")}.RestoreCopy(t.Context(), f.getPath("restored"))
	require.ErrorIs(t, err, backup.ErrIncompleteCopy, "the copy has a camera's store without its drone's")
}

func TestRestoreThatIsKilledDuringItsRenamesCanBeRepeated(t *testing.T) {
	f := newBackupFixture(t)
	f.startHandheld("h0", "data")
	archive := f.request(http.MethodGet, "/v1/backup", "")
	f.stop()
	f.restoreArchive(archive, "complete")
	entries, err := os.ReadDir(f.getPath("complete"))
	require.NoError(t, err)
	for movedCount := range len(entries) + 2 {
		target := fmt.Sprint("killed-", movedCount)
		staging := f.getPath(filepath.Join(target, stagingName))
		require.NoError(t, os.MkdirAll(staging, 0o700))
		f.copyDirectory("complete", filepath.Join(target, stagingName))
		require.NoError(t, moveToParent(staging))
		for _, entry := range entries[min(movedCount, len(entries)):] {
			require.NoError(t, os.Rename(f.getPath(filepath.Join(target, entry.Name())), filepath.Join(staging, entry.Name())))
		}
		if movedCount > len(entries) {
			require.NoError(t, os.Remove(staging))
		}
		require.Error(t, rejectPartialRestore(f.getPath(target)))
		f.restoreArchive(archive, target)
		require.NoError(t, rejectPartialRestore(f.getPath(target)))
		_, err = Restoration{DataDirectory: f.getPath(target)}.RestoreArchive(t.Context(), bytes.NewReader(archive))
		require.ErrorContains(t, err, "is not empty")
	}
}

func TestOnlyAnOlderCopyOverADirectoryRaisesTheFaultDisk(t *testing.T) {
	f := newBackupFixture(t)
	f.startHandheld("h0", "data")
	f.stop()
	f.copyDirectory("data", "older")
	f.copyDirectory("data", "refreshed")
	f.startHandheld("h0", "data")
	f.request(http.MethodPost, "/v1/handhelds/h0/messages", `{"to":["h1"],"text":"later"}`)
	f.stop()
	f.copyDirectory("data", "refreshed")
	f.copyDirectory("older", "data")
	_, err := Restoration{DataDirectory: f.getPath("restored")}.RestoreCopy(t.Context(), f.getPath("refreshed"))
	require.NoError(t, err, "a newer copy over an older one is a backup")
	_, err = Restoration{DataDirectory: f.getPath("refused")}.RestoreCopy(t.Context(), f.getPath("data"))
	require.ErrorIs(t, err, backup.ErrIncompleteCopy)
	f.startHandheld("h0", "data")
	f.waitForText("/healthz", "an older copy was put over")
	require.Eventually(t, func() bool { // until then, the next start reports the loss again
		paths, err := filepath.Glob(f.getPath("data/*/unreported.loss"))
		return err == nil && len(paths) == 0
	}, backupTimeout, 10*time.Millisecond)
	f.startHandheld("h0", "data")
	require.NotContains(t, string(f.request(http.MethodGet, "/healthz", "")), "older copy")
}
