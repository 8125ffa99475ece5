package tiles

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"slices"

	"golang.org/x/image/draw"
	"golang.org/x/image/math/f64"
	_ "golang.org/x/image/webp" // registers the format
)

const (
	minTilePixels, maxTilePixels = 64, 1024
	overviewQuality              = 85
)

type encodedTile struct {
	Key
	encoded []byte
}

// decodeTile refuses what a browser would not draw as a tile.
func decodeTile(key Key, encoded []byte) (image.Image, error) {
	if bytes.HasPrefix(encoded, []byte("\x1f\x8b")) { // gzip, as the specification requires of vector tiles
		return nil, errVector
	}
	config, format, err := image.DecodeConfig(bytes.NewReader(encoded))
	if err != nil || !slices.Contains([]string{"png", "jpeg", "webp"}, format) {
		return nil, fmt.Errorf("its tile %s is no PNG, JPEG or WebP image", key)
	}
	if config.Width != config.Height || config.Width < minTilePixels || config.Width > maxTilePixels {
		return nil, fmt.Errorf("its tile %s has %d x %d pixels, expected a square of %d to %d", key, config.Width, config.Height, minTilePixels, maxTilePixels)
	}
	decoded, _, err := image.Decode(bytes.NewReader(encoded))
	if err != nil {
		return nil, fmt.Errorf("its tile %s is damaged: %w", key, err)
	}
	return decoded, nil
}

// listChildren returns the four tiles that cover parent at the next zoom level.
func listChildren(parent Key) (children [4]Key) {
	for index := range children {
		children[index] = Key{parent.Zoom + 1, 2*parent.X + index%2, 2*parent.Y + index/2}
	}
	return children
}

// drawOverview returns the tile parent, from the tiles of listChildren. Where one of them is nil, it shows its part of ancestor, or is transparent.
func drawOverview(parent Key, children [4][]byte, ancestor encodedTile, sidePixels int) ([]byte, error) {
	overview, half := image.NewRGBA(image.Rect(0, 0, sidePixels, sidePixels)), sidePixels/2
	if ancestor.encoded != nil {
		background, err := decodeTile(ancestor.Key, ancestor.encoded)
		if err != nil {
			return nil, err
		}
		tileCount := 1 << (parent.Zoom - ancestor.Zoom) // along one side of ancestor
		scale := float64(tileCount*sidePixels) / float64(background.Bounds().Dx())
		transform := f64.Aff3{scale, 0, -float64(parent.X % tileCount * sidePixels), 0, scale, -float64(parent.Y % tileCount * sidePixels)}
		draw.ApproxBiLinear.Transform(overview, transform, background, background.Bounds(), draw.Src, nil)
	}
	for index, key := range listChildren(parent) {
		if children[index] == nil {
			continue
		}
		child, err := decodeTile(key, children[index])
		if err != nil {
			return nil, err
		}
		// At half the size, this interpolation is the mean of four pixels.
		draw.ApproxBiLinear.Scale(overview, image.Rect(index%2*half, index/2*half, half+index%2*(sidePixels-half), half+index/2*(sidePixels-half)), child, child.Bounds(), draw.Over, nil)
	}
	var encoded bytes.Buffer
	var err error
	if overview.Opaque() {
		err = jpeg.Encode(&encoded, overview, &jpeg.Options{Quality: overviewQuality})
	} else {
		err = png.Encode(&encoded, overview)
	}
	return encoded.Bytes(), err
}
