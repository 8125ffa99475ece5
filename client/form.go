package client

import (
	"bytes"
	"io"
	"maps"
	"mime/multipart"
	"slices"
	"strings"
)

// form is a multipart body whose files stay on disk, and are read again for each attempt.
type form struct {
	contentType string
	sections    []*io.SectionReader
	sizeBytes   int64
}

// newForm takes the files by field name.
func newForm(files map[string]*io.SectionReader) *form {
	var framing bytes.Buffer // its writes cannot fail
	writer := multipart.NewWriter(&framing)
	takeFraming := func() *io.SectionReader {
		defer framing.Reset()
		return io.NewSectionReader(strings.NewReader(framing.String()), 0, int64(framing.Len()))
	}
	f := &form{contentType: writer.FormDataContentType()}
	for _, field := range slices.Sorted(maps.Keys(files)) {
		_, _ = writer.CreateFormFile(field, field)
		f.sections = append(f.sections, takeFraming(), files[field])
	}
	_ = writer.Close()
	f.sections = append(f.sections, takeFraming())
	for _, section := range f.sections {
		f.sizeBytes += section.Size()
	}
	return f
}

func (f *form) openBody() io.Reader {
	var readers []io.Reader
	for _, section := range f.sections {
		readers = append(readers, io.NewSectionReader(section.Outer()))
	}
	return io.MultiReader(readers...)
}
