package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestCopyOfAKnownReportReplacesItsPictures(t *testing.T) {
	p, report := newCommandPost(t, false), newFinding("job", "", 0, 0.9)
	report.ThumbnailAttachment, report.CropsAttachment, report.CropCount = "released thumbnail", "released crops", 1
	report.RepeatOf = p.receiveMessage(1, client.ContentTypeSurvivor, report)
	original := p.listIncidents("")[0]
	report.ThumbnailAttachment, report.CropsAttachment = "thumbnail", "crops"
	p.receiveMessage(1, client.ContentTypeSurvivor, report)
	report.ThumbnailAttachment, report.CropsAttachment, report.CropCount = "", "", 0
	p.receiveMessage(1, client.ContentTypeSurvivor, report)
	findings := p.listIncidents("")
	require.Len(t, findings, 1)
	require.Len(t, findings[0].Sightings, 1)
	seen := findings[0].Sightings[0]
	require.Equal(t, []any{"thumbnail", "crops", 1, original.Cursor}, []any{seen.ThumbnailAttachment, seen.CropsAttachment, seen.CropCount, findings[0].Cursor})
}
