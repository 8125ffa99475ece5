// Command mutate removes one safeguard at a time from the source, and lists the tests that notice. It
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

// edit replaces the only occurrence of original in the file at path.
type edit struct{ path, original, replacement string }

type mutation struct {
	name  string
	edits []edit
}

var mutations = []mutation{
	{"acknowledge-before-sync", []edit{{
		"internal/protocol/custody/storage.go",
		"revisions[index] = c.Revision",
		"c.bodyState = bodySynced\ns.sendState(c.partner.ID, c, 0)\nrevisions[index] = c.Revision",
	}}},
	{"no-fencing", []edit{{"internal/protocol/job/fencing.go", "!finished.token.isBelow(job.token)", "true"}}},
	{"no-write-once-check", []edit{
		{"internal/protocol/job/ledger.go", "if job.State.IsFinal() {\n\t\treturn\n\t}", ""},
		{"internal/protocol/job/requester.go", "case job.State.IsFinal():", "case job.published.State.IsFinal():"},
		{"internal/protocol/job/fencing.go", "job.State != Accepted", "job.State == Pending"},
	}},
	{"no-ticket-check", []edit{{"internal/protocol/job/ledger.go", "if !job.Ticket.admit() {", "if job.Ticket.admit(); false {"}}},
	{"result-before-syncs", []edit{{
		"internal/protocol/job/execution.go", "if t.isStored() {",
		"if true {\nt.storedOn[0], t.storedOn[1] = s.self, t.copy.GetPartner()",
	}}},
	{"grant-before-sync", []edit{{"internal/protocol/job/fencing.go", "job.syncedToken.isBelow(job.token)", "false"}}},
	{"no-duplicate-cursor", []edit{
		{"internal/protocol/message/receiver.go", "if r.inbox.contains(e.id) {", "if false {"},
		{"internal/protocol/message/receiver.go", "arrivalReceived && !r.inbox.contains(current.id)", "arrivalReceived"},
	}},
	{"no-reconciliation", []edit{{"internal/protocol/custody/partner.go", "p.Incarnation != 0 && p.Incarnation != origin.Incarnation", "false"}}},
}

var (
	packages       = []string{"./internal/protocol/custody", "./internal/protocol/job", "./internal/protocol/message", "./internal/testbed/simulator"}
	failurePattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
	seedPattern    = regexp.MustCompile(`replay: swarmnet simulate`)
)

func main() {
	for _, name := range os.Args[1:] {
		if !slices.ContainsFunc(mutations, func(current mutation) bool { return current.name == name }) {
			log.Fatalf("no mutation is named %q", name)
		}
	}
	for _, current := range mutations {
		if len(os.Args) > 1 && !slices.Contains(os.Args[1:], current.name) {
			continue
		}
		if err := current.runTests(); err != nil {
			log.Fatalf("%s: %v", current.name, err)
		}
	}
}

func (m mutation) runTests() (err error) {
	directory, err := os.MkdirTemp("", "mutate")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return err
	}
	output, _ := exec.Command("go", append([]string{"test", "-vet=off", "-overlay", overlayPath}, packages...)...).CombinedOutput() // It is expected to fail.
	failures := failurePattern.FindAllSubmatch(output, -1)
	if len(failures) == 0 {
		return fmt.Errorf("no test failed:\n%s", output)
	}
	fmt.Printf("%s is caught by %d tests and %d random trials:\n", m.name, len(failures), len(seedPattern.FindAll(output, -1)))
	for _, failure := range failures {
		fmt.Printf("  %s\n", failure[1])
	}
	return nil
}

// writeOverlay writes the edited files to directory and returns the path of their overlay file.
func (m mutation) writeOverlay(directory string) (string, error) {
	replacements := map[string]string{}
	for index, change := range m.edits {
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
		if err := os.WriteFile(replacements[change.path], []byte(strings.Replace(string(content), change.original, change.replacement, 1)), 0o600); err != nil {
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
