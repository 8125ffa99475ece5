package input

import (
	"context"
	"io"
)

// ProgressReader counts the bytes of its sources, and fails once Context has ended.
type ProgressReader struct {
	Context    context.Context
	TotalBytes int64
	OnProgress func(doneBytes, totalBytes int64) // optional
	source     io.Reader
	doneBytes  int64
}

// Wrap returns r, which now reads source.
func (r *ProgressReader) Wrap(source io.Reader) io.Reader {
	r.source = source
	return r
}

// GetDoneBytes returns the count of the bytes that have been read.
func (r *ProgressReader) GetDoneBytes() int64 { return r.doneBytes }

func (r *ProgressReader) Read(buffer []byte) (int, error) {
	if err := r.Context.Err(); err != nil {
		return 0, err
	}
	count, err := r.source.Read(buffer)
	r.doneBytes += int64(count)
	if r.OnProgress != nil {
		r.OnProgress(r.doneBytes, max(r.doneBytes, r.TotalBytes))
	}
	return count, err
}
