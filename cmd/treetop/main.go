// Treetop finds the true top k items across thousands of branches without
// shipping their counts. This one binary is every node, tool and the lab.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/cli/display"
)

// Exit codes, fixed by the public interface.
const (
	exitFailure    = 1
	exitUsage      = 2
	exitIncomplete = 3
)

// A usageError is a mistake on the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// errIncomplete ends a command that has already printed an incomplete answer.
var errIncomplete = errors.New("the answer is incomplete")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := execute(ctx, newRootCommand())
	stop()
	os.Exit(code)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "treetop",
		Short: "Find the true top k items across thousands of branches",
		Long: `Treetop finds the true top k items across thousands of branches without shipping their counts.

Every flag can also be set in the environment: --listen-branches is TREETOP_LISTEN_BRANCHES.`,
		Example:       "  treetop top --server http://127.0.0.1:7070 -k 10",
		Version:       buildVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
		}
		root.AddCommand(commands...)
	}
	group("Trying it:", newTryCommand())
	group("Asking:", newTopCommand(), newTrafficCommand(), newItemCommand(), newHistoryCommand(), newReportCommand(), newPrewarmCommand(), newStandingCommand(), newBranchesCommand(), newStatusCommand())
	group("Running a node:", newBranchCommand(), newCoordinatorCommand(), newShipCommand(), newSpoolCommand(), newImportCommand(), newRetireFeedCommand(), newNameOutboxesCommand(), newDoctorCommand())
	group("Looking after a fleet:", newPKICommand(), newInviteCommand(), newJoinCommand(), newTokenCommand(), newRosterCommand(), newCloseCommand(), newReopenCommand(), newSettingsCommand(), newAcceptLossCommand(), newAcceptRosterCommand(), newRevokeCommand())
	group("Looking after a branch's data:", newBackupCommand(), newRestoreCommand(), newVerifyCommand())
	group("Measuring:", newLabCommand())
	return root
}

// execute runs the command line and returns the exit code. Whatever fails
// before a command starts to run is a mistake of usage.
func execute(ctx context.Context, root *cobra.Command) int {
	started := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(readEnvironment(cmd.Flags()), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		started = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return 0
	case errors.Is(err, errIncomplete):
		return exitIncomplete
	case !started || errors.As(err, new(usageError)):
		// Cobra indents its suggestions with tabs, which would be shown as escapes.
		text := strings.ReplaceAll(strings.TrimRight(err.Error(), "\n"), "\n\t", "\n  ")
		root.PrintErrf("treetop: %s\nSee '%s --help'.\n", display.SafeLines(text), cmd.CommandPath())
		return exitUsage
	default:
		root.PrintErrf("treetop: %s\n", display.SafeLines(err.Error()))
		if errors.As(err, new(x509.UnknownAuthorityError)) && cmd.Flags().Lookup("ca") != nil {
			root.PrintErrln("To trust a private authority, name its certificate with --ca.")
		}
		return exitFailure
	}
}

// readEnvironment fills each flag that the command line left out from its
// TREETOP_* variable.
func readEnvironment(flags *pflag.FlagSet) error { return readVariables(flags, os.Getenv) }

// valuesIn splits a variable into the values of its flag. Where the flag keeps commas, as a
// filter does, there is one on each line. In --where, a comma that a LABEL= follows starts a value too.
func valuesIn(text string, f *pflag.Flag) []string {
	if _, repeatable := f.Value.(pflag.SliceValue); !repeatable {
		return []string{text}
	}
	if f.Value.Type() != "stringArray" {
		return strings.Split(text, ",")
	}
	if f.Name == "where" {
		text = nextLabel.ReplaceAllString(text, "\n$1")
	}
	return strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' })
}

var nextLabel = regexp.MustCompile(`,([^,=\n]+=)`)

func readVariables(flags *pflag.FlagSet, getenv func(string) string) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := "TREETOP_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		text := getenv(name)
		if text == "" || f.Changed {
			return
		}
		for _, value := range valuesIn(text, f) {
			if e := flags.Set(f.Name, value); e != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, e))
			}
		}
	})
	return err
}
