// Command resolution-study measures the person detector's recall by ground resolution, for the limits in package person.
//
// It reduces labelled HIT-UAV images and tiles them into frames of the original size, as the same camera would see the
// ground from a greater height. An image's name gives the height and the camera's depression.
package main

import (
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	width, height = 640, 512
	// focalLengthPixels is 25 mm over pixels of 17 µm. With it, the labels of standing people in oblique views are 1.78 m long.
	focalLengthPixels = 25 / 0.017
	// minSteepDegrees is the depression from which a standing person is seen from above.
	minSteepDegrees = 70
)

var (
	reductions = []float64{1, 1.25, 1.6, 2, 2.5, 3.2, 4, 5.3, 8}
	// binLimitsM holds the upper limit of each row of the table, in meters per pixel.
	binLimitsM = []float64{0.06, 0.08, 0.1, 0.12, 0.14, 0.16, 0.18, 0.2, 0.22, 0.25, 0.3, 0.4, 0.6, math.Inf(1)}
)

type labelledImage struct {
	frame                      *thermal.Frame
	people                     []thermal.Detection
	heightM, depressionDegrees float64
}

type tally struct{ personCount, foundCount int }

func (t tally) String() string {
	return fmt.Sprintf("%.2f of %d", float64(t.foundCount)/float64(max(t.personCount, 1)), t.personCount)
}

// row has the tallies of all views, of steep ones and of oblique ones.
type row struct{ all, steep, oblique tally }

func main() {
	sensorDivisor := flag.Int("sensor-divisor", 1, "divides the sides of the scanned frames, which the detector then enlarges")
	if flag.Parse(); flag.NArg() != 1 || *sensorDivisor < 1 {
		log.Fatal("usage: resolution-study [-sensor-divisor N] LABELS.csv")
	}
	images, err := loadImages(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	rows := make([]row, len(binLimitsM))
	for _, reduction := range reductions {
		for start := 0; start < len(images); start += int(reduction) * int(reduction) {
			if err := scanMosaic(images, start, reduction, *sensorDivisor, rows); err != nil {
				log.Fatal(err)
			}
		}
	}
	fmt.Println("| Metres per pixel, up to | Recall | Steep views | Oblique views |\n|---|---|---|---|")
	for index, counted := range rows {
		fmt.Printf("| %v | %v | %v | %v |\n", binLimitsM[index], counted.all, counted.steep, counted.oblique)
	}
}

func loadImages(labelPath string) (images []labelledImage, _ error) {
	file, err := os.Open(labelPath)
	if err != nil {
		return nil, err
	}
	records, err := csv.NewReader(file).ReadAll()
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	peopleByName := map[string][]thermal.Detection{}
	for _, record := range records {
		var box thermal.Detection
		if _, err := fmt.Sscan(fmt.Sprintln(record[1], record[2], record[3], record[4]), &box.XMin, &box.YMin, &box.XMax, &box.YMax); err == nil {
			peopleByName[record[0]] = append(peopleByName[record[0]], box)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(peopleByName)) {
		image, isNight := labelledImage{people: peopleByName[name]}, 0
		if _, err := fmt.Sscan(strings.ReplaceAll(filepath.Base(name), "_", " "), &isNight, &image.heightM, &image.depressionDegrees); err != nil {
			return nil, fmt.Errorf("the name %q has no height and depression: %w", name, err)
		}
		if image.frame, err = decodeFrame(filepath.Join(filepath.Dir(labelPath), name)); err != nil {
			return nil, err
		}
		images = append(images, image)
	}
	return images, nil
}

func decodeFrame(path string) (*thermal.Frame, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := thermal.Open(content)
	if err != nil {
		return nil, err
	}
	return file.Pages[0].Decode(context.Background())
}

// scanMosaic fills a frame with the images from start on, and counts the people that lie wholly within it.
func scanMosaic(images []labelledImage, start int, reduction float64, sensorDivisor int, rows []row) error {
	tilesPerSide := int(math.Ceil(reduction))
	mosaic := &thermal.Frame{Width: width, Height: height, Pixels: make([]uint16, width*height)}
	tileWidth, tileHeight := int(math.Ceil(width/reduction)), int(math.Ceil(height/reduction))
	visitTiles := func(visit func(image labelledImage, left, top int)) {
		for tile := range tilesPerSide * tilesPerSide {
			visit(images[(start+tile)%len(images)], tile%tilesPerSide*tileWidth, tile/tilesPerSide*tileHeight)
		}
	}
	visitTiles(func(image labelledImage, left, top int) {
		reduced := image.frame.Resize(tileWidth, tileHeight)
		for y := top; y < min(top+tileHeight, height); y++ {
			copy(mosaic.Pixels[y*width+left:(y+1)*width], reduced.Pixels[(y-top)*tileWidth:][:tileWidth])
		}
	})
	detections, err := person.Detect(context.Background(), mosaic.Resize(width/sensorDivisor, height/sensorDivisor), person.DefaultMinConfidence)
	scale := float64(tileWidth) / width
	visitTiles(func(image labelledImage, left, top int) {
		for _, box := range image.people {
			x, y := float64(left)+scale*(box.XMin+box.XMax)/2, float64(top)+scale*(box.YMin+box.YMax)/2
			radius := max(2, scale*max(box.XMax-box.XMin, box.YMax-box.YMin)/2)
			if x+radius > width || y+radius > height {
				continue
			}
			index, _ := slices.BinarySearch(binLimitsM, image.computeResolution(box)/scale)
			rows[index].addPerson(image, slices.ContainsFunc(detections, func(found thermal.Detection) bool {
				return math.Hypot((found.XMin+found.XMax)/2*float64(sensorDivisor)-x, (found.YMin+found.YMax)/2*float64(sensorDivisor)-y) <= radius
			}))
		}
	})
	return err
}

// computeResolution returns the meters across one pixel at the distance of box, as thermal.Camera defines them.
func (i labelledImage) computeResolution(box thermal.Detection) float64 {
	sine, cosine := math.Sincos(i.depressionDegrees * math.Pi / 180)
	return i.heightM / (focalLengthPixels*sine + (box.YMax-height/2)*cosine)
}

func (r *row) addPerson(image labelledImage, isFound bool) {
	view := &r.oblique
	if image.depressionDegrees >= minSteepDegrees {
		view = &r.steep
	}
	for _, counted := range []*tally{&r.all, view} {
		counted.personCount++
		if isFound {
			counted.foundCount++
		}
	}
}
