package geofile

import (
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html"
)

var (
	// blockTags start a line, and inlineTags only format. Any other tag may be the author's text, such as <Anna>, and is kept.
	blockTags  = strings.Fields("address blockquote body br center dd div dl dt h1 h2 h3 h4 h5 h6 head hr html li ol p pre table tbody tfoot thead title tr ul caption")
	inlineTags = strings.Fields("a b big code col colgroup em font i img link meta script small span strong style sub sup td th tt u")
	knownTag   = regexp.MustCompile(`(?i)</?(` + strings.Join(slices.Concat(blockTags, inlineTags), "|") + `)(\s*/?|\s+[\w:-]+\s*=[^<>]*)>`)
)

// convertDescription returns the text of a description, which KML and the programs that convert it allow to be HTML.
// A link keeps its address, and an image is named in brackets.
func convertDescription(description string) string {
	if !knownTag.MatchString(description) {
		return strings.TrimSpace(description)
	}
	var text strings.Builder
	var isCode bool
	var linkAddress string
	tokenizer := html.NewTokenizer(strings.NewReader(description))
	for tokenizer.Next() != html.ErrorToken {
		raw := string(tokenizer.Raw())
		token := tokenizer.Token()
		isEnd := token.Type == html.EndTagToken
		switch {
		case token.Type == html.TextToken && !isCode:
			text.WriteString(token.Data)
			if strings.TrimSpace(token.Data) == linkAddress {
				linkAddress = ""
			}
		case token.Type == html.TextToken, token.Type == html.CommentToken, token.Type == html.DoctypeToken:
		case !knownTag.MatchString(raw):
			text.WriteString(raw)
		case token.Data == "style", token.Data == "script":
			isCode = !isEnd
		case slices.Contains(blockTags, token.Data):
			text.WriteByte('\n')
		case token.Data == "td", token.Data == "th":
			text.WriteByte(' ')
		case token.Data == "img":
			text.WriteString(" " + strings.TrimSpace("[image "+getAttribute(token, "alt")) + "] ")
		case token.Data == "a" && !isEnd:
			linkAddress = getAttribute(token, "href")
		case token.Data == "a" && linkAddress != "":
			text.WriteString(" (" + linkAddress + ")")
		}
	}
	text.Write(tokenizer.Raw()) // a "<" without its ">"
	var lines []string
	for line := range strings.Lines(text.String()) {
		if words := strings.Fields(line); len(words) > 0 {
			lines = append(lines, strings.Join(words, " "))
		}
	}
	return strings.Join(lines, "\n")
}

func getAttribute(token html.Token, key string) string {
	for _, attribute := range token.Attr {
		if attribute.Key == key {
			return attribute.Val
		}
	}
	return ""
}
