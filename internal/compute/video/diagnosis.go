package video

import (
	"fmt"
	"regexp"
	"strings"
)

// messagePrefix matches the component or the input with which ffmpeg starts a message, and any URL, which may hold a password.
var messagePrefix = regexp.MustCompile(`\[[^\]]* @ \w+\] |(` + inputURL + `|pipe:0):? ?|\w+://\S+ ?`)

// explanations translates ffmpeg's messages for a rescuer. The first match counts, and text may name its groups.
var explanations = []struct {
	pattern *regexp.Regexp
	text    string
}{
	{regexp.MustCompile(`moov atom not found`), "the file is incomplete or no video: copy it again, and stop a recording before you turn the camera off"},
	{regexp.MustCompile(`\b(401|403)\b`), "the camera refuses the user name or the password in the address"},
	{regexp.MustCompile(`\b404\b`), "the camera has no stream at this address (404)"},
	{regexp.MustCompile(`\b461\b`), "the camera offers its stream over neither TCP nor UDP"},
	{regexp.MustCompile(`Connection refused|No route to host|Network is unreachable|timed out|Failed to resolve`), "the camera does not answer: check its address, its power and the network"},
	{regexp.MustCompile(`Connection reset|Broken pipe`), "the camera has closed the connection"},
	{regexp.MustCompile(`(?i)decoder.*not found|unsupported codec|no decoder`), "its encoding is not supported: set the camera to H.264 or H.265"},
	{regexp.MustCompile(`Picture size (\d+x\d+) exceeds`), "its frames have $1 pixels, and the limit is 12.6 megapixels"},
	{regexp.MustCompile(`Input/output error|Permission denied`), "its data cannot be read: check the card, or the connection to the camera"},
	{regexp.MustCompile(`Invalid data found|not on whitelist|End of file|EBML header`), "the data is damaged, incomplete or in no supported video format"},
}

// newUnreadableError explains ffmpeg's diagnostics. It quotes only those that it does not know.
func newUnreadableError(diagnostics string) error {
	message := cleanMessage(diagnostics)
	for _, known := range explanations {
		if match := known.pattern.FindStringSubmatchIndex(message); match != nil {
			return fmt.Errorf("unreadable video: %s", known.pattern.ExpandString(nil, known.text, message, match))
		}
	}
	return fmt.Errorf("unreadable video: the data is damaged or cannot be decoded (ffmpeg: %s)", message)
}

// cleanMessage returns ffmpeg's diagnostics as one short line.
func cleanMessage(text string) string {
	const maxMessageBytes = 200
	text = strings.ReplaceAll(strings.TrimSpace(messagePrefix.ReplaceAllString(text, "")), "\n", "; ")
	return strings.ToValidUTF8(text[:min(len(text), maxMessageBytes)], "")
}
