package audit

import (
	"encoding/json"
	"fmt"
	"time"
)

// Work is the evidence of one paced execution.
type Work struct {
	// These are from the execution's job.Work and job.Part.
	Columns      int `json:"columns,omitempty"`
	Rows         int `json:"rows,omitempty"`
	PartIndex    int `json:"part,omitempty"`
	PartCount    int `json:"parts,omitempty"`
	PartShift    int `json:"shift,omitempty"`
	SubpartIndex int `json:"subpart,omitempty"`
	SubpartCount int `json:"subparts,omitempty"`
	// OtherSubparts is the work of the execution's other cores.
	OtherSubparts []*Work `json:"others,omitempty"`
	// ClockID tells the clocks of a drone's incarnations apart. ClockUS is that clock's reading at the event.
	ClockID int64 `json:"clock_id"`
	ClockUS int64 `json:"clock_us"`
	// Pieces is in the order of execution.
	Pieces []Piece `json:"pieces"`
}

// Piece is an uninterrupted use of the processor. Its times are relative to Work.ClockUS, so they are
// not positive. In JSON it is an array of its fields, with times in microseconds.
type Piece struct {
	// ArrivedAt is when the rows before EndRow were all on the drone.
	ArrivedAt, StartedAt, EndedAt time.Duration
	// EndRow is the number of input rows that the execution has consumed after this piece.
	EndRow int
}

// MarshalJSON implements json.Marshaler.
func (p Piece) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, "[%d,%d,%d,%d]", p.ArrivedAt.Microseconds(), p.StartedAt.Microseconds(), p.EndedAt.Microseconds(), p.EndRow), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Piece) UnmarshalJSON(encoded []byte) error {
	var fields [4]time.Duration
	err := json.Unmarshal(encoded, &fields)
	*p = Piece{fields[0] * time.Microsecond, fields[1] * time.Microsecond, fields[2] * time.Microsecond, int(fields[3])}
	return err
}
