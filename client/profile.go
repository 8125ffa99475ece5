package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
)

// ProfileVariable names the environment variable that overrides the path of the profile file.
const ProfileVariable = "SWARMNET_PROFILE"

// Endpoint is the address and token of one handheld process.
type Endpoint struct {
	URL   string `json:"url"`
	Token string `json:"token"`
	// Certificate is the PEM that the handheld serves at /certificate.crt. An https URL needs it, unless
	// the system trusts it.
	Certificate string `json:"certificate,omitempty"`
}

// Profile lists the handheld processes that run on this machine, so that clients need no flags.
type Profile struct {
	Endpoints []Endpoint `json:"endpoints"`
}

// GetProfilePath returns $SWARMNET_PROFILE, or swarmnet/profile.json in the user's cache directory.
func GetProfilePath() (string, error) {
	if path := os.Getenv(ProfileVariable); path != "" {
		return path, nil
	}
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "swarmnet", "profile.json"), err
}

// SaveProfile atomically replaces the profile file, with mode 0600. remove deletes the file unless
// another process has replaced it since.
func SaveProfile(profile Profile) (remove func(), err error) {
	path, err := GetProfilePath()
	if err != nil {
		return nil, err
	}
	data, err := json.Marshal(profile)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := replaceFile(path, data); err != nil {
		return nil, err
	}
	return func() {
		if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, data) {
			_ = os.Remove(path) // a leftover profile only names closed ports
		}
	}, nil
}

// replaceFile replaces path atomically with a file of mode 0600. It does not sync, because a profile is useless after a power loss.
func replaceFile(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".profile-")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// LoadProfile reads the profile file.
func LoadProfile() (Profile, error) {
	var profile Profile
	path, err := GetProfilePath()
	if err != nil {
		return profile, err
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return profile, fmt.Errorf("%w: no profile at %s; start `swarmnet up`, or give the API's URL and token", ErrUnreachable, path)
	}
	if err != nil {
		return profile, err
	}
	if err := json.Unmarshal(data, &profile); err != nil {
		return profile, fmt.Errorf("parse profile %s: %w", path, err)
	}
	return profile, nil
}

// FindHandheld returns the handheld that has name as its callsign or ID, from whichever endpoint
// hosts it, or the first handheld of the profile if name is empty.
func (p Profile) FindHandheld(ctx context.Context, name string) (*Handheld, error) {
	var failure error
	for _, endpoint := range p.Endpoints {
		probe := New(endpoint)
		probe.RetryTimeout = 0
		_, err := probe.GetHandheld(name).GetStatus(ctx)
		probe.httpClients[transportKind{}].CloseIdleConnections()
		if err == nil {
			return New(endpoint).GetHandheld(name), nil
		}
		if name == "" { // another process's first handheld would be a different rescuer
			return nil, err
		}
		if problem, ok := errors.AsType[*Problem](err); failure == nil && (!ok || problem.Status != http.StatusNotFound) {
			failure = err
		}
	}
	if failure == nil {
		failure = &Problem{Status: http.StatusNotFound, Code: "not_found", Detail: fmt.Sprintf("no endpoint hosts a handheld with the callsign or ID %q", name)}
	}
	return nil, failure
}
