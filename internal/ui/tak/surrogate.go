package tak

import (
	"bufio"
	"bytes"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// maxReferenceBytes is the length of the longest reference to a surrogate, such as &#55357;.
const maxReferenceBytes = 8

// surrogateJoiner replaces two character references to UTF-16 surrogates with one to their character. Some Java
// serializers write such pairs, and encoding/xml would decode each half as U+FFFD.
type surrogateJoiner struct {
	*bufio.Reader
	pending []byte
	recent  []byte // the latest bytes, as many as open a CDATA section
	isCDATA bool
}

// ReadByte is all that encoding/xml calls.
func (j *surrogateJoiner) ReadByte() (byte, error) {
	const opening, closing = "<![CDATA[", "]]>"
	if len(j.pending) == 0 && !j.isCDATA {
		j.joinPair()
	}
	if len(j.pending) > 0 {
		next := j.pending[0]
		j.pending = j.pending[1:]
		return next, nil
	}
	next, err := j.Reader.ReadByte()
	if len(j.recent) == len(opening) {
		j.recent = j.recent[:copy(j.recent, j.recent[1:])]
	}
	j.recent = append(j.recent, next)
	j.isCDATA = string(j.recent) == opening || j.isCDATA && !bytes.HasSuffix(j.recent, []byte(closing))
	return next, err
}

func (j *surrogateJoiner) joinPair() {
	high, middle := j.peekReference(0)
	if !utf16.IsSurrogate(high) {
		return
	}
	low, end := j.peekReference(middle)
	if joined := utf16.DecodeRune(high, low); joined != utf8.RuneError {
		_, _ = j.Discard(end) // it has been peeked
		j.pending = fmt.Appendf(nil, "&#%d;", joined)
	}
}

// peekReference returns the value and the end of the numeric reference at offset, or zeros. It waits for no byte
// beyond the reference, which in a stream might never come.
func (j *surrogateJoiner) peekReference(offset int) (value rune, end int) {
	for length := 1; length <= maxReferenceBytes; length++ {
		peeked, err := j.Peek(offset + length)
		if err != nil || !bytes.HasPrefix([]byte("&#"), peeked[offset:offset+min(length, 2)]) {
			break
		}
		if digits, isComplete := bytes.CutSuffix(peeked[offset+min(length, 2):], []byte(";")); isComplete {
			base := 10
			if hexadecimal, isHexadecimal := bytes.CutPrefix(digits, []byte("x")); isHexadecimal {
				digits, base = hexadecimal, 16
			}
			parsed, _ := strconv.ParseUint(string(digits), base, 16) // an invalid number is no surrogate
			return rune(parsed), offset + length
		}
	}
	return 0, 0
}
