package tak

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"regexp"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
)

var encodingPattern = regexp.MustCompile(`encoding\s*=\s*["']([^"']*)["']`)

// eventReader splits a TCP stream into events. Each is a document of its own, with an optional XML declaration.
// It reads the declarations itself, because encoding/xml accepts only version 1.0, and one encoding for a whole stream.
type eventReader struct {
	limited *io.LimitedReader
	source  *surrogateJoiner
}

func newEventReader(stream io.Reader) *eventReader {
	limited := &io.LimitedReader{R: stream}
	return &eventReader{limited, &surrogateJoiner{Reader: bufio.NewReader(limited)}}
}

// readEvent returns io.EOF at the end of the stream. Any other error leaves the stream unusable.
func (r *eventReader) readEvent() (*event, error) {
	r.limited.N = MaxEventBytes
	parsed, err := r.decodeEvent()
	if err != nil && r.limited.N == 0 {
		return nil, errEventTooLarge
	}
	return parsed, err
}

func (r *eventReader) decodeEvent() (*event, error) {
	for charset := encoding.Nop; ; {
		declaration, err := r.readDeclaration()
		if err == nil && declaration != "" {
			charset = findCharset(declaration)
			continue
		}
		if err != nil {
			return nil, err
		}
		var input io.Reader = r.source
		if charset != encoding.Nop {
			input = charset.NewDecoder().Reader(byteSource{r.source})
		}
		decoder := xml.NewDecoder(input)
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			if token.Name.Local == "event" {
				parsed := &event{}
				return parsed, decoder.DecodeElement(parsed, &token)
			}
			if err := decoder.Skip(); err != nil { // such as <auth>
				return nil, err
			}
			charset = encoding.Nop
		case xml.CharData:
			return nil, errTextOutsideEvent
		case xml.Directive:
			return nil, errors.New("stream has a document type declaration, which is not accepted")
		}
	}
}

// errTextOutsideEvent also ends an HTTP request, by which a web page could otherwise inject events.
var errTextOutsideEvent = errors.New("stream has text outside an event; expected Cursor-on-Target XML")

// readDeclaration skips white space and byte order marks. It then consumes an XML declaration, or returns "" if other markup follows.
func (r *eventReader) readDeclaration() (string, error) {
	const opening = "<?xml"
	for {
		character, _, err := r.source.ReadRune()
		if err != nil {
			return "", err
		}
		if character == '<' {
			break
		}
		if !strings.ContainsRune(" \t\r\n\ufeff", character) {
			return "", errTextOutsideEvent
		}
	}
	_ = r.source.UnreadRune()                  // it follows ReadRune
	next, _ := r.source.Peek(len(opening) + 1) // the decoder reports a short stream
	if !bytes.Equal(bytes.TrimRight(next, " \t\r\n"), []byte(opening)) {
		return "", nil
	}
	return r.source.ReadString('>')
}

// findCharset returns the encoding that declaration names, or encoding.Nop for UTF-8. A declaration that was
// readable as ASCII is not in UTF-16, although serializers that write to a string say so.
// An unknown name counts as UTF-8, which reads every ASCII event and refuses most others.
func findCharset(declaration string) encoding.Encoding {
	match := encodingPattern.FindStringSubmatch(declaration)
	if match == nil || strings.HasPrefix(strings.ToLower(match[1]), "utf") {
		return encoding.Nop
	}
	for _, name := range []string{match[1], strings.NewReplacer("-", "", "_", "").Replace(match[1])} {
		if charset, err := htmlindex.Get(name); err == nil {
			return charset
		}
	}
	return encoding.Nop
}

// byteSource returns one byte for each Read, so that a transcoder consumes nothing of the next event.
type byteSource struct{ io.ByteReader }

func (s byteSource) Read(buffer []byte) (_ int, err error) {
	if buffer[0], err = s.ReadByte(); err != nil {
		return 0, err
	}
	return 1, nil
}
