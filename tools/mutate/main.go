// Command mutate removes one safeguard at a time from the source, and names a test that notices. It
// uses a build overlay and changes no file. Run it in the repository root: go run ./tools/mutate
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var failurePattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

func main() {
	for _, name := range os.Args[1:] {
		if !slices.ContainsFunc(mutations, func(current mutation) bool { return current.name == name }) {
			log.Fatalf("no mutation is named %q", name)
		}
	}
	exitStatus := 0
	for _, current := range mutations {
		if len(os.Args) > 1 && !slices.Contains(os.Args[1:], current.name) {
			continue
		}
		testName, err := current.findFailingTest()
		if err != nil {
			fmt.Printf("%s: FAIL: %v\n", current.name, err)
			exitStatus = 1
			continue
		}
		fmt.Printf("%s: caught by %s\n", current.name, testName)
	}
	os.Exit(exitStatus)
}

// findFailingTest returns the first test that fails with m and passes without it.
func (m mutation) findFailingTest() (name string, err error) {
	directory, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return "", err
	}
	for _, packagePath := range m.packages {
		output, err := exec.Command("go", "test", "-vet=off", "-failfast", "-overlay", overlayPath, packagePath).CombinedOutput()
		if err == nil {
			continue
		}
		failure := failurePattern.FindStringSubmatch(string(output))
		if failure == nil {
			return "", fmt.Errorf("go test %s names no failed test: %w\n%s", packagePath, err, output)
		}
		output, err = exec.Command("go", "test", "-run", "^"+failure[1]+"$", packagePath).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("%s also fails without the mutation:\n%s", failure[1], output)
		}
		return filepath.Base(packagePath) + "." + failure[1], nil
	}
	return "", fmt.Errorf("every test of %v passes", m.packages)
}

// writeOverlay writes the edited files to directory and returns the path of their overlay file.
func (m mutation) writeOverlay(directory string) (string, error) {
	replacements := map[string]string{}
	for index, change := range m.edits {
		change.path = filepath.Join("internal", change.path)
		source, isEdited := replacements[change.path]
		if !isEdited {
			source = change.path
		}
		content, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(content), change.original); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q; expected 1", change.path, count, change.original)
		}
		replacements[change.path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		err = os.WriteFile(replacements[change.path], []byte(strings.Replace(string(content), change.original, change.replacement, 1)), 0o600)
		if err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
