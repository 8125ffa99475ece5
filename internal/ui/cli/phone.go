package cli

import (
	"io"
	"strings"

	qr "github.com/piglig/go-qr"
	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
)

func newPhoneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "phone",
		Short: "Pair, list and revoke the phones of a handheld",
		Example: `  swarmnet phone pair Maria
  swarmnet phone revoke Maria`,
	}
	var request client.PairingRequest
	pair := newPhoneSubcommand("pair CALLSIGN", "Print the QR code with which a phone joins under CALLSIGN", 1,
		func(command *cobra.Command, options *commonOptions, handheld *client.Handheld, arguments []string) error {
			request.Callsign = arguments[0]
			pairing, err := handheld.PairPhone(command.Context(), request)
			if err != nil {
				return err
			}
			if identity.FoldCallsign(pairing.Callsign) != identity.FoldCallsign(request.Callsign) {
				command.PrintErrf("warning: %s was used on this handheld, so the new person is %s. For the same person's new phone, use --same-person.\n",
					escapeText(request.Callsign), escapeText(pairing.Callsign))
			}
			return printResult(options, command.OutOrStdout(), pairing, formatPairing)
		})
	pair.Flags().StringVar(&request.Host, "host", "", "`ADDRESS` at which the phone reaches the handheld, if the API listens on several")
	pair.Flags().BoolVar(&request.IsSamePerson, "same-person", false, "replace the earlier phone of CALLSIGN, and let the new one read that person's messages")
	list := newPhoneSubcommand("list", "List the paired phones", 0,
		func(command *cobra.Command, options *commonOptions, handheld *client.Handheld, _ []string) error {
			phones, err := handheld.ListPhones(command.Context())
			if err != nil {
				return err
			}
			return printResult(options, command.OutOrStdout(), client.PhoneList{Phones: phones}, formatPhones)
		})
	revoke := newPhoneSubcommand("revoke CALLSIGN", "Make the token of a phone invalid", 1,
		func(command *cobra.Command, options *commonOptions, handheld *client.Handheld, arguments []string) error {
			if err := handheld.RevokePhone(command.Context(), arguments[0]); err != nil || options.isJSON {
				return err
			}
			_, err := io.WriteString(command.OutOrStdout(), "Revoked "+escapeText(arguments[0])+".\n")
			return err
		})
	command.AddCommand(pair, list, revoke)
	return command
}

func newPhoneSubcommand(use, short string, argumentCount int, run func(*cobra.Command, *commonOptions, *client.Handheld, []string) error) *cobra.Command {
	options := &commonOptions{}
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(argumentCount), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			handheld, err := options.connectToHandheld(command.Context())
			if err != nil {
				return err
			}
			return run(command, options, handheld, arguments)
		},
	}
	options.addFlags(command)
	return command
}

func formatPhones(list client.PhoneList) string {
	rows := [][]string{{"CALLSIGN", "ADDRESS", "PAIRED"}}
	for _, phone := range list.Phones {
		rows = append(rows, []string{phone.Callsign, phone.Address, phone.PairedAt.Local().Format(timeLayout)})
	}
	return formatTable(rows)
}

func formatPairing(pairing client.Pairing) string {
	text := "The API listens on loopback, so only this computer reaches it; set api.address for phones.\n"
	if pairing.CertificateURL != "" {
		text = "Once for each phone, install and trust this certificate:\n" + formatQRCode(pairing.CertificateURL) +
			"SHA-256 " + pairing.CertificateSHA256 + "\n"
	}
	return text + "\nOpen this on the phone of " + escapeText(pairing.Callsign) + ". It is a secret, and cannot be shown again:\n" + formatQRCode(pairing.URL)
}

// formatQRCode returns the code of url and then url itself. Each character holds two modules, and the
// colors are explicit so that the code is dark on light in any terminal.
func formatQRCode(url string) string {
	const border, blackOnWhite, reset = 4, "\x1b[30;107m", "\x1b[0m"
	blocks := map[[2]bool]string{{false, false}: " ", {true, false}: "▀", {false, true}: "▄", {true, true}: "█"}
	var text strings.Builder
	if code, err := qr.EncodeText(url, qr.Low); err == nil { // the URL alone serves if it is too long
		for y := -border; y < code.Size()+border; y += 2 {
			text.WriteString(blackOnWhite)
			for x := -border; x < code.Size()+border; x++ {
				text.WriteString(blocks[[2]bool{code.Module(x, y), code.Module(x, y+1)}])
			}
			text.WriteString(reset + "\n")
		}
	}
	return text.String() + escapeText(url) + "\n"
}
