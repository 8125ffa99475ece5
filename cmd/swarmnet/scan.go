package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/scan/localscan"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

func init() {
	var options localscan.Options
	var kind string
	var isJSON bool
	var minConfidence float64
	command := &cobra.Command{
		Use:   "scan FILE|DIRECTORY|URL...",
		Short: "Find people in thermal images and videos on this computer",
		Long: "Scan runs the same detector as the drones on TIFF, PNG, JPEG, radiometric JPEG, FLIR FFF and SEQ files.\n" +
			"With ffmpeg, it also scans videos, and RTSP and MJPEG streams.\n" +
			"It lists the files of a directory that it skips. It continues after an unreadable file and then exits with status 1.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Detector, err = executor.GetDetector(kind)
			if err != nil {
				return err
			}
			if command.Flags().Changed("min-confidence") {
				if !(minConfidence >= 0 && minConfidence <= 1) {
					return fmt.Errorf("--min-confidence must be between 0 and 1, got %g", minConfidence)
				}
				options.Detector.MinConfidence = minConfidence
			}
			if isJSON {
				options.Format = localscan.FormatJSON
			}
			err = localscan.ScanFiles(command.Context(), arguments, options, command.OutOrStdout())
			if errors.Is(err, batch.ErrNoImages) || errors.Is(err, localscan.ErrUnknownFormat) {
				return cli.WrapUsageError(command, err)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&kind, "kind", executor.DefaultKind, "detector: "+strings.Join(executor.GetBuiltInKinds(), " or "))
	flags.StringVar(&options.Format, "format", localscan.FormatText, "output: text, json (one object per line), csv (one row per file) or geojson")
	flags.BoolVar(&isJSON, "json", false, "short for --format json")
	command.MarkFlagsMutuallyExclusive("json", "format")
	flags.Float64Var(&minConfidence, "min-confidence", 0, "lowest confidence to report, from 0 to 1 (default: the threshold that the drones use)")
	flags.BoolVar(&options.Annotate, "annotate", false, "write each picture with its boxes to IMAGE.annotated.png in the output directory")
	flags.StringVar(&options.OutputDirectory, "out", ".", "output directory of --annotate")
	cli.AddTrustFlag(command, &options.TrustsSidecar)
	rootCommand.AddCommand(command)
}
