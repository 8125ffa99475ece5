package video

import "context"

type progressKey struct{}

// WithProgress returns a context with which Reader.ReadFrames calls onProgress whenever it has read a further part of a clip.
func WithProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

func reportProgress(ctx context.Context) {
	if onProgress, exists := ctx.Value(progressKey{}).(func()); exists {
		onProgress()
	}
}

// progressWriter reports each write as progress.
type progressWriter struct{ ctx context.Context }

func (w progressWriter) Write(data []byte) (int, error) {
	reportProgress(w.ctx)
	return len(data), nil
}
