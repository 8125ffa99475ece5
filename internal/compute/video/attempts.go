package video

// MaxDecoderAttemptCount is how often a file is read before ErrDecoderKilled becomes its outcome. A file may crash its decoder every time.
const MaxDecoderAttemptCount = 5
