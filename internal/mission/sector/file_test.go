package sector

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func formatKML(elements, siblings string) []byte {
	return fmt.Appendf(nil, `<kml><Placemark>%s<LinearRing><coordinates>11,47 11.01,47 11.01,47.01 11,47</coordinates></LinearRing></Placemark>%s</kml>`, elements, siblings)
}

func formatGeoJSON(properties string) []byte {
	return fmt.Appendf(nil, `{"type": "FeatureCollection", "features": [{"properties": %s,
		"geometry": {"type": "MultiLineString", "coordinates": [[[11, 47], [11.01, 47], [11.01, 47.01], [11, 47]]]}}]}`, properties)
}

func TestDescriptionKeepsItsText(t *testing.T) {
	for file, expected := range map[string]string{
		string(formatKML(`<description>North. <b>Do not enter</b>, gas.</description>`, "")):                                                               "North. Do not enter, gas.",
		string(formatKML(`<description>One<br/>&lt;i&gt;two&lt;/i&gt;</description>`, "")):                                                                 "One\ntwo",
		string(formatKML(`<description><![CDATA[<style>td {}</style><table><tr><td>Hazard</td><td>Gas &amp; fire</td></tr></table>]]></description>`, "")): "Hazard Gas & fire",
		string(formatKML(`<description><![CDATA[<p>Call <Anna>, <a href="tel:1">here</a><img src="x" alt="mill"> if a<b]]></description>`, "")):            "Call <Anna>, here (tel:1) [image mill] if a<b",
		string(formatGeoJSON(`{"description": "Water <2 m, if a <b or c> d"}`)):                                                                            "Water <2 m, if a <b or c> d",
		string(formatGeoJSON(`{"description": {"@type": "html", "value": "<b>Gas</b>"}}`)):                                                                 "Gas",
		string(formatGeoJSON(`{"Description": 112}`)):                                                                                                      "112",
		string(formatGeoJSON(`{"text": "From <b> the console"}`)):                                                                                          "From <b> the console",
		string(formatGeoJSON(`[]`)): "",
	} {
		sectors, notes, err := ParseFile([]byte(file))
		require.NoError(t, err, file)
		require.Equal(t, expected, sectors[0].Remarks, file)
		require.Empty(t, notes, file)
	}
}

func TestDescriptionKeepsTextThatResemblesMarkup(t *testing.T) {
	for description, expected := range map[string]string{
		"Team <A> north,  team <B> south, R&amp;D":          "Team <A> north,  team <B> south, R&amp;D",
		"<P> marks a person<br>Team <u> waits":              "<P> marks a person\nTeam <u> waits",
		"<B>Gas</B> <!DANGER!> <?mined?> </ 2 m, width > 3": "Gas <!DANGER!> <?mined?> </ 2 m, width > 3",
		"<b>Gas</b><style/> Do not <i>enter</i>":            "Gas<style/> Do not enter",
		"See <script> and <title>.<br>Do not enter":         "See <script> and <title>.\nDo not enter",
		"<!-- unused --><b>Gas</b> <!-- Do not enter":       "Gas <!-- Do not enter",
		"<?xml version='1.0'?><!DOCTYPE html><p>Gas":        "Gas",
	} {
		sectors, _, err := ParseFile(formatGeoJSON(fmt.Sprintf(`{"description": %q}`, description)))
		require.NoError(t, err, description)
		assert.Equal(t, expected, sectors[0].Remarks)
	}
}

func TestEachUnusedPartOfAFileIsNamed(t *testing.T) {
	for expected, file := range map[string][]byte{
		`cut after 1000 characters, before "Gas leak"`:           formatGeoJSON(`{"description": "` + strings.Repeat("ä", 1000) + `Gas leak"}`),
		"cut after 80 characters":                                formatGeoJSON(`{"name": "` + strings.Repeat("n", 81) + `"}`),
		`left out the attribute "hazard".`:                       formatGeoJSON(`{"hazard": "gas", "fill": "#f00", "empty": null}`),
		`left out the attribute "letter".`:                       formatKML(`<ExtendedData><Data name="letter"><value>K</value></Data></ExtendedData>`, ""),
		`left out the attribute "team".`:                         formatKML(`<ExtendedData><SchemaData><SimpleData name="team">red</SimpleData></SchemaData></ExtendedData>`, ""),
		`left out the attribute "description".`:                  formatGeoJSON(`{"Description": "North", "description": "Gas"}`),
		"left out a description of a folder or of the document.": formatKML("", `<Folder><description> </description></Folder><Folder><description>Unstable</description></Folder>`),
		`left out its further description "Gas".`: formatKML(`<description>North</description>`,
			`<Placemark><description>Gas</description><LinearRing><coordinates>11,47 11.01,47.01 11.01,47 11,47</coordinates></LinearRing></Placemark>`),
		`left out the attribute "Snippet", the attribute "address", the attribute "risk".`: formatKML(`<Snippet maxLines="1">Stay out</Snippet><address>Mill</address><phoneNumber/>`+
			`<Style><LineStyle><width>2</width></LineStyle></Style><styleUrl>#a</styleUrl><ExtendedData xmlns:x="x"><x:risk>gas</x:risk></ExtendedData>`, ""),
		`left out the attribute "class".`:           formatGeoJSON(`{"class": "minefield"}`),
		"left out a description of a folder":        formatKML("", `<Folder><Snippet>Unstable</Snippet></Folder>`),
		"left out a description of the collection.": append([]byte(`{"description": "Gas", `), formatGeoJSON(`{"class": "Shape"}`)[1:]...),
		"left out a description of the collection":  append([]byte(`{"properties": {"description": "Gas"}, `), formatGeoJSON(`{}`)[1:]...),
		"a link to another file, an image overlay":  formatKML("", `<NetworkLink><Link><href>day2.kml</href></Link></NetworkLink><GroundOverlay/>`),
	} {
		_, notes, err := ParseFile(file)
		require.NoError(t, err, expected)
		if assert.Len(t, notes, 1, expected) {
			assert.Contains(t, notes[0], expected)
		}
	}
}

func TestSmallArchiveCannotExhaustTheMemory(t *testing.T) {
	fill := func(prefix, unit, suffix string) string {
		return prefix + strings.Repeat(unit, (MaxFileBytes-200)/len(unit)) + suffix
	}
	for index, content := range []string{
		fill(`{"features":[`, "{},", "{}]}"), fill(`{"geometries":[`, "{},", "{}]}"), fill(`{"type":"Polygon","coordinates":[`, "[],", "[]]}"),
		fill(`{"type":"Polygon","coordinates":[[[`, "0,", "0]]]}"), fill(`{"properties":{"name":[`, "0,", "0]}}"),
		fill("<kml>", "<a>", ""), fill("<kml>", "<element>", ""), fill("<kml ", `a="" `, "/>"), fill("<kml><Placemark>", "<MultiGeometry/>", "</Placemark></kml>"),
	} {
		file := []byte(createArchive(t, "doc.kml", content))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := ParseFile(file)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, ErrInvalid, index)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(32*MaxFileBytes), "all allocations of file %d", index)
	}
}

func TestSectorKeepsItsUIDInAnyDirectionAndFromAnyCorner(t *testing.T) {
	outline := client.Outline{{11, 47}, {11, 47.01}, {11.01, 47.01}, {11.02, 47}}
	existing, _, err := New("", outline)
	require.NoError(t, err)
	existing.Name = "A" // as the post names it
	for range 2 {
		slices.Reverse(outline)
		for first := range outline {
			for name, isSame := range map[string]bool{"A": true, "B": false} {
				imported, _, err := New(name, slices.Concat(outline[first:], outline[:first]))
				require.NoError(t, err)
				require.Equal(t, isSame, AdoptUIDs([]client.Marker{imported}, []client.Marker{existing})[0].UID == existing.UID)
			}
		}
	}
}
