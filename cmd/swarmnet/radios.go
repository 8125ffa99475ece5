package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

func init() {
	command := &cobra.Command{
		Use: "radios drone|handheld", Short: "Run the Wi-Fi radios of this device for its node",
		Long: "Radios sets the country, and keeps the interfaces under radio.wifi on the channels and at the power that the node chooses.\n" +
			"It needs CAP_NET_ADMIN and CAP_NET_RAW, and reads no key. Without radio.wifi it has nothing to do, and exits with 0.",
		Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs), ValidArgs: []string{"drone", "handheld"},
	}
	path := command.Flags().String("config", "", "the node's YAML configuration `FILE` (default: drone.yaml or handheld.yaml in /etc/swarmnet)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *path == "" {
			*path = "/etc/swarmnet/" + arguments[0] + ".yaml"
		}
		config, err := field.LoadConfig(*path, arguments[0] == "drone")
		if err != nil || config.Radio.WiFi == nil {
			return err
		}
		return wifi.Serve(command.Context(), config.Radio.WiFi, monitor.NewLogger(os.Stderr, config.LogLevel))
	}
	rootCommand.AddCommand(command)
}
