// Package modality tells thermal pictures from visible-light photos and documents.
package modality

import (
	"image"
	"slices"
)

// Class is the kind of a picture.
type Class int

// The classes.
const (
	Thermal    Class = iota // gray, white-hot or black-hot
	FalseColor              // thermal, rendered with a color palette
	Photo
	Document
	Uncertain // gray, and more like a photo than thermal images usually are
	TestPattern
)

// IsThermal reports whether a picture of this class should be scanned for people.
func (c Class) IsThermal() bool { return c != Photo && c != Document && c != TestPattern }

// Rejecting a thermal image can hide a survivor, so a photo needs strong evidence. journal/modality.md
// has the distributions behind these limits.
const (
	maxColoredFraction = 0.02 // of a gray picture; admits small colored overlays

	// Most palettes have less than typicalPaletteScatter, and none had more than maxPaletteScatter.
	typicalPaletteScatter, maxPaletteScatter = 0.08, 0.3
	logitPerScatter                          = 15

	minPhotoLevelCount               = 8 // a picture with fewer luma levels is drawn or thresholded
	minUncertainLogit, minPhotoLogit = 0, 1.5
	// sensorSizeLogit is the evidence against a photo that a picture of a thermal sensor's size has.
	sensorSizeLogit = 3
)

var sensorSizes = []image.Point{
	{80, 60}, {160, 120}, {160, 128}, {256, 192}, {320, 240}, {320, 256}, {336, 256}, {384, 288}, {640, 512}, {1280, 1024},
}

// Classify returns the class of a decoded picture. Its work is bounded, whatever the picture's size.
func Classify(picture image.Image) Class {
	luma := reduceLuma(picture)
	if isPrintedPage(luma) {
		return Document
	}
	if isTestPattern(picture) {
		return TestPattern
	}
	colors := measureColors(picture)
	if colors.scatter > maxPaletteScatter {
		return Photo
	}
	logit := logitPerScatter * max(colors.scatter-typicalPaletteScatter, 0)
	if luma.countLevels() >= minPhotoLevelCount {
		logit += computePhotoLogit(luma)
	}
	photoLimit := minPhotoLogit
	if slices.Contains(sensorSizes, picture.Bounds().Size()) {
		photoLimit += sensorSizeLogit
	}
	switch {
	case logit > photoLimit:
		return Photo
	case colors.coloredFraction > maxColoredFraction:
		return FalseColor
	case logit > minUncertainLogit:
		return Uncertain
	}
	return Thermal
}
