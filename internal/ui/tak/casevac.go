package tak

import (
	"cmp"
	"encoding/xml"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
)

// medevac is the nine-line request of a CASEVAC event.
type medevac struct {
	Lines []xml.Attr `xml:",any,attr"`
	// Patients is nil without injury reports, because ATAK replaces its own with those of an empty element.
	Patients *patientList `xml:"zMistsMap"`
}

type patientList struct {
	Reports []patientReport `xml:"zMist"`
}

type patientReport struct {
	Lines []xml.Attr `xml:",any,attr"`
}

var (
	attributeName = regexp.MustCompile(`^[A-Za-z_]\w*$`)
	// fieldOrder is the order of the nine-line form and of an injury report. Other fields follow by name.
	fieldOrder = strings.Fields(`title z m i s t freq urgent urgent_surgical priority routine convenience equipment_none hoist extraction_equipment
		ventilator equipment_other equipment_detail litter ambulatory security hlz_marking hlz_other`)
	fieldLabels = map[string]string{
		"z": "number", "m": "mechanism", "i": "injury", "s": "signs", "t": "treatment", "freq": "frequency", "equipment_none": "no equipment",
		"hlz_marking": "site marking", "hlz_other": "other site marking", "hlz_remarks": "site remarks", "terrain_none": "no terrain hazard",
		"medline_remarks": "remarks", "us_military": "US military", "us_civilian": "US civilian", "nonus_military": "non-US military",
		"nonus_civilian": "non-US civilian", "epw": "prisoners of war",
	}
	// fieldValues spells out the indexes of ATAK's lists. An empty text omits a default that means "not set".
	fieldValues = map[string]map[string]string{
		"security":            {"0": "N (no enemy troops)", "1": "P (possible enemy troops)", "2": "E (enemy troops, approach with caution)", "3": "X (enemy troops, armed escort required)"},
		"hlz_marking":         {"0": "A (panels)", "1": "B (pyrotechnic signal)", "2": "C (smoke)", "3": "D (none)", "4": "E (other)"},
		"freq":                {"0.0": ""},
		"zone_prot_selection": {"0": ""},
	}
)

// addCasevacRequest adds request to marker: as fields for other TAK devices, and as text for the pages.
func addCasevacRequest(marker *client.Marker, request *medevac) {
	request = cmp.Or(request, &medevac{})
	marker.Fields = readAttributes(request.Lines)
	for _, report := range cmp.Or(request.Patients, &patientList{}).Reports {
		marker.Patients = append(marker.Patients, readAttributes(report.Lines))
	}
	marker.Name = cmp.Or(marker.Name, marker.Fields["title"], "CASEVAC")
	marker.Remarks = strings.TrimSpace(describeCasevac(marker) + "\n" + marker.Remarks)
}

func describeCasevac(marker *client.Marker) string {
	lines := []string{strings.TrimSpace("CASEVAC request. " + formatFields(marker.Fields))}
	for _, patient := range marker.Patients {
		lines = append(lines, strings.TrimSpace("Patient "+formatFields(patient)))
	}
	return strings.Join(lines, "\n")
}

// formatFields lists the fields that are set.
func formatFields(fields map[string]string) string {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(fields)), func(name string) bool { return slices.Contains(fieldOrder, name) })
	var texts []string
	for _, name := range slices.Concat(fieldOrder, others) {
		value, isCoded := fieldValues[name][fields[name]]
		if !isCoded {
			value = fields[name]
		}
		label := cmp.Or(fieldLabels[name], strings.ReplaceAll(name, "_", " "))
		if strings.EqualFold(value, "true") {
			texts = append(texts, label)
		} else if value != "" && !strings.EqualFold(value, "false") {
			texts = append(texts, label+": "+value)
		}
	}
	return strings.Join(texts, ", ")
}

// setCasevacDetail is the inverse of addCasevacRequest. The remarks omit the text of the fields, which a
// device that edits the fields would otherwise send back unchanged.
func setCasevacDetail(details *detail, marker *client.Marker) {
	details.Remarks.value.Text = strings.TrimSpace(strings.TrimPrefix(marker.Remarks, describeCasevac(marker)))
	details.Medevac = &medevac{Lines: buildAttributes(marker.Fields)}
	for _, patient := range marker.Patients {
		details.Medevac.Patients = cmp.Or(details.Medevac.Patients, &patientList{})
		details.Medevac.Patients.Reports = append(details.Medevac.Patients.Reports, patientReport{buildAttributes(patient)})
	}
}

func readAttributes(attributes []xml.Attr) map[string]string {
	fields := map[string]string{}
	for _, attribute := range attributes {
		fields[attribute.Name.Local] = attribute.Value
	}
	return fields
}

// buildAttributes omits a field whose name is no XML name, because encoding/xml writes names unescaped.
func buildAttributes(fields map[string]string) (attributes []xml.Attr) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if attributeName.MatchString(name) && name != "xmlns" {
			attributes = append(attributes, xml.Attr{Name: xml.Name{Local: name}, Value: fields[name]})
		}
	}
	return attributes
}
