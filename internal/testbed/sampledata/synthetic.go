package sampledata

import _ "embed"

// Small synthetic images, which are part of the repository.
var (
	// PersonImage is a thermal JPEG with one person, and EmptyImage the same scene without.
	//
	//go:embed synthetic/person-24px.jpg
	PersonImage []byte
	//go:embed synthetic/nobody.jpg
	EmptyImage []byte
	// EmptyAerialImage is EmptyImage with a height, a direction and a lens, which give its ground resolution.
	//
	//go:embed synthetic/nobody-from-40m.jpg
	EmptyAerialImage []byte
	// SlowImage is a progressive JPEG with 3,000 scans, which takes a plain decoder most of a minute.
	//
	//go:embed synthetic/progressive-3000-scans.jpg
	SlowImage []byte
)
