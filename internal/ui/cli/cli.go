// Package cli implements the commands that talk to a handheld's HTTP API, such as submit and send.
// It also defines the exit codes and usage errors of all commands.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
)

// NewCommands returns the client commands.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{newSubmitCommand(), newWithdrawCommand(), newSendCommand(), newResendCommand(), newInboxCommand(), newStatusCommand(), newPhoneCommand(), newPublishCommand(), newVersionsCommand(), newBackupCommand()}
}

// commonOptions holds the flags of every client command.
type commonOptions struct {
	url, tokenFile, certificateFile, handheld string
	isJSON                                    bool
}

func (o *commonOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.url, "api", "", "`URL` of the handheld's API (default $SWARMNET_API, or the swarm of a running \"swarmnet up\")")
	flags.StringVar(&o.tokenFile, "token-file", "", "`FILE` that holds the token for --api (default: the value of $SWARMNET_TOKEN)")
	flags.StringVar(&o.certificateFile, "certificate", os.Getenv("SWARMNET_CERTIFICATE"), "`FILE` that holds the certificate of an https --api (default $SWARMNET_CERTIFICATE)")
	flags.StringVar(&o.handheld, "as", os.Getenv("SWARMNET_HANDHELD"), "`CALLSIGN` or ID of the handheld to act as (default $SWARMNET_HANDHELD, or the first)")
	flags.BoolVar(&o.isJSON, "json", false, "print one JSON object per line")
	registerCompletion(command, "as", o.completeCallsigns)
}

func (o *commonOptions) loadProfile() (client.Profile, error) {
	endpoint := client.Endpoint{URL: cmp.Or(o.url, os.Getenv("SWARMNET_API")), Token: os.Getenv("SWARMNET_TOKEN")}
	if endpoint.URL == "" {
		if o.tokenFile != "" {
			return client.Profile{}, fmt.Errorf("%w: --token-file needs --api", errUsage)
		}
		return client.LoadProfile()
	}
	if base, _, isPage := strings.Cut(endpoint.URL, "#"); isPage {
		return client.Profile{}, fmt.Errorf("%w: %s#… is the address of a page; the API's address is http://HOST:PORT, and the token goes in $SWARMNET_TOKEN", errUsage, base)
	}
	if o.tokenFile != "" {
		token, err := os.ReadFile(o.tokenFile)
		if err != nil {
			return client.Profile{}, fmt.Errorf("%w: --token-file: %w", errUsage, err)
		}
		endpoint.Token = string(token)
	}
	endpoint.Token = strings.TrimSpace(endpoint.Token)
	if endpoint.Token == "" {
		return client.Profile{}, fmt.Errorf("%w: the API at %s needs a non-empty --token-file or $SWARMNET_TOKEN", errUsage, endpoint.URL)
	}
	if o.certificateFile != "" {
		certificate, err := os.ReadFile(o.certificateFile)
		if err != nil {
			return client.Profile{}, fmt.Errorf("%w: --certificate: %w", errUsage, err)
		}
		endpoint.Certificate = string(certificate)
	}
	return client.Profile{Endpoints: []client.Endpoint{endpoint}}, nil
}

func (o *commonOptions) connectToHandheld(ctx context.Context) (*client.Handheld, error) {
	profile, err := o.loadProfile()
	if err != nil {
		return nil, err
	}
	return profile.FindHandheld(ctx, o.handheld)
}
