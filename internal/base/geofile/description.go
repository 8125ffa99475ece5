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
	// rawTextTags enclose no markup, and cellTags need no end tag.
	rawTextTags, cellTags = []string{"script", "style", "title"}, []string{"td", "th"}
	// comment excludes the other texts that begin with "<!", "<?" or "</", which the tokenizer also takes for comments.
	comment  = regexp.MustCompile(`(?s)^(<!--.*-->|<\?xml.*|<!\[(end)?if.*)$`)
	knownTag = regexp.MustCompile(`(?i)</?(` + strings.Join(slices.Concat(blockTags, inlineTags), "|") + `)(\s*/?|\s+[\w:-]+\s*=[^<>]*)>`)
)

// newTagFilter returns a function that reports whether a tag of description is markup. A tag such as <A> or <script> that needs
// an end tag and has none is the author's text.
func newTagFilter(description string) (isMarkup func(token html.Token, raw string) bool) {
	lowercase, hasEndTag := strings.ToLower(description), map[string]bool{}
	return func(token html.Token, raw string) bool {
		switch {
		case !knownTag.MatchString(raw):
			return false
		case token.Type == html.EndTagToken:
			return true
		case slices.Contains(rawTextTags, token.Data):
			if token.Type == html.SelfClosingTagToken {
				return false
			}
		case token.Attr != nil, token.Type == html.SelfClosingTagToken, raw != "<P>" && slices.Contains(blockTags, token.Data), slices.Contains(cellTags, token.Data):
			return true
		}
		if _, isSearched := hasEndTag[token.Data]; !isSearched {
			hasEndTag[token.Data] = strings.Contains(lowercase, "</"+token.Data+">")
		}
		return hasEndTag[token.Data]
	}
}

// convertDescription returns the text of a description, which KML and the programs that convert it allow to be HTML.
// A link keeps its address, and an image is named in brackets.
func convertDescription(description string) string {
	if !knownTag.MatchString(description) {
		return strings.TrimSpace(description)
	}
	var text strings.Builder
	var isCode, hasMarkup bool
	var linkAddress string
	isMarkup := newTagFilter(description)
	tokenizer := html.NewTokenizer(strings.NewReader(description))
	for tokenizer.Next() != html.ErrorToken {
		raw := string(tokenizer.Raw())
		token := tokenizer.Token()
		isEnd, isTag := token.Type == html.EndTagToken, token.Type != html.TextToken && token.Type != html.CommentToken && isMarkup(token, raw)
		hasMarkup = hasMarkup || isTag
		switch {
		case token.Type == html.TextToken && !isCode:
			text.WriteString(token.Data)
			if strings.TrimSpace(token.Data) == linkAddress {
				linkAddress = ""
			}
		case token.Type == html.TextToken, token.Type == html.CommentToken && comment.MatchString(raw), token.Type == html.DoctypeToken:
		case !isTag:
			tokenizer.NextIsNotRawText()
			text.WriteString(raw)
		case token.Data == "style", token.Data == "script":
			isCode = !isEnd
		case slices.Contains(blockTags, token.Data):
			text.WriteByte('\n')
		case slices.Contains(cellTags, token.Data):
			text.WriteByte(' ')
		case token.Data == "img":
			text.WriteString(" " + strings.TrimSpace("[image "+getAttribute(token, "alt")) + "] ")
		case token.Data == "a" && !isEnd:
			linkAddress = getAttribute(token, "href")
		case token.Data == "a" && linkAddress != "":
			text.WriteString(" (" + linkAddress + ")")
		}
	}
	if !hasMarkup {
		return strings.TrimSpace(description)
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
