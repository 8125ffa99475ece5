package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

const mapExportHint = `Run "swarmnet export" and install the results on the handhelds and command posts.`

func init() {
	parent := &cobra.Command{
		Use: "map", Short: "Add, list or remove the offline maps that the pages show", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	addMapCommand(parent, &cobra.Command{
		Use: "add FILE...", Short: "Add MBTiles files of raster tiles, each in place of a map with its name", Args: cobra.MinimumNArgs(1),
		Long: `Add checks every tile of each FILE, draws the zoom levels that it lacks for zooming out, and stores a copy in the mission
directory. The tiles must be PNG, JPEG or WebP images in Web Mercator, at most 4 GB for each map.`,
		Example: "  gdal_translate -of MBTILES valley.tif valley.mbtiles && swarmnet map add valley.mbtiles",
	}, func(command *cobra.Command, directory string, origin geo.Origin, paths []string) error {
		if err := addMaps(command, directory, origin, paths); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), mapExportHint)
		return err
	})
	addMapCommand(parent, &cobra.Command{Use: "list", Short: "List the maps", Args: cobra.NoArgs}, listMaps)
	addMapCommand(parent, &cobra.Command{Use: "remove NAME", Short: "Remove a map", Args: cobra.ExactArgs(1)}, removeMap)
	rootCommand.AddCommand(parent)
}

// addMapCommand registers a command that works on the maps' directory within the operator's mission directory.
func addMapCommand(parent, command *cobra.Command, run func(command *cobra.Command, directory string, origin geo.Origin, arguments []string) error) {
	missionDirectory := cli.AddMissionFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		roster, err := identity.LoadRoster(*missionDirectory)
		if err != nil {
			return err
		}
		return run(command, filepath.Join(*missionDirectory, tiles.DirectoryName), roster.Origin, arguments)
	}
	parent.AddCommand(command)
}

func formatMapBounds(bounds tiles.Bounds) string {
	return fmt.Sprintf("%.4f,%.4f to %.4f,%.4f", bounds.South, bounds.West, bounds.North, bounds.East)
}

func addMaps(command *cobra.Command, directory string, origin geo.Origin, paths []string) error {
	for _, path := range paths {
		added, err := tiles.ImportFile(command.Context(), directory, path, origin)
		if err != nil {
			return err
		}
		if !added.Bounds.Contains(origin.Latitude, origin.Longitude) {
			command.PrintErrf("Warning: the map %q does not contain the mission's origin, %.4f,%.4f.\n", added.Name, origin.Latitude, origin.Longitude)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Added the map %q: %d tiles at the zoom levels %d to %d, from %s.\n",
			added.Name, added.TileCount, added.MinZoom, added.MaxZoom, formatMapBounds(added.Bounds))
		if err != nil {
			return err
		}
	}
	return nil
}

func listMaps(command *cobra.Command, directory string, _ geo.Origin, _ []string) error {
	atlas := tiles.OpenAtlas(directory)
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tZOOM\tTILES\tAREA\tATTRIBUTION") // Flush reports write errors
	for _, listed := range atlas.Maps {
		_, _ = fmt.Fprintf(table, "%s\t%d-%d\t%d\t%s\t%s\n", listed.Name, listed.MinZoom, listed.MaxZoom, listed.TileCount, formatMapBounds(listed.Bounds), listed.Attribution)
	}
	errs := []error{table.Flush(), atlas.Close()}
	for _, fault := range atlas.Faults {
		errs = append(errs, errors.New(fault))
	}
	return errors.Join(errs...)
}

func removeMap(command *cobra.Command, directory string, _ geo.Origin, arguments []string) error {
	if err := tiles.RemoveMap(directory, arguments[0]); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Removed the map %q.\n%s\n", arguments[0], mapExportHint)
	return err
}
