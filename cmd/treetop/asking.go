package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
	"github.com/fernway/treetop/internal/core/item"
)

// askingFlags are what the commands that ask a coordinator share.
type askingFlags struct {
	serverFlags
	where   []string
	output  outputFormat
	details bool
}

// registerOutput adds all but --where.
func (f *askingFlags) registerOutput(cmd *cobra.Command) {
	f.output = outputTable
	cmd.Flags().VarP(&f.output, "output", "o", "table, json or csv")
	f.serverFlags.register(cmd, defaultCoordinator)
	cmd.Flags().SortFlags = false
	cmd.ValidArgsFunction = cobra.NoFileCompletions
	completeFlag(cmd, "output", cobra.FixedCompletions([]string{"table", "json", "csv"}, cobra.ShellCompDirectiveNoFileComp))
}

func (f *askingFlags) register(cmd *cobra.Command) {
	f.registerWhere(cmd)
	f.registerOutput(cmd)
}

// registerOf adds the flag that chooses the key space.
func registerOf(cmd *cobra.Command, of *string) {
	cmd.Flags().StringVar(of, "of", "", "count the same requests under other keys than objects; the `space` is status, type, origin, client or agent")
	completeFlag(cmd, "of", cobra.FixedCompletions(item.SpaceNames(true), cobra.ShellCompDirectiveNoFileComp))
}

func (f *askingFlags) registerDetails(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.details, "details", false, "if the answer is incomplete, list every missing branch, and all that is known of what it could change")
}

// page is pageFor, with the details that were asked for.
func (f *askingFlags) page(w io.Writer) display.Page {
	page := pageFor(w)
	page.Details = f.details
	return page
}

func (f *askingFlags) registerWhere(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.where, "where", nil, "only branches with this `LABEL=VALUE`, or without it if it is LABEL!=VALUE; repeat it for other values or labels. open=now leaves out closed branches")
	completeFlag(cmd, "where", f.fromFleet(func(fleet *client.Fleet) (choices []string) {
		for label, values := range fleet.Labels {
			for _, value := range values {
				choices = append(choices, label+"="+value)
			}
		}
		return choices
	}))
}

// connect checks the shared flags and returns a client.
func (f *askingFlags) connect() (*client.Client, error) {
	for _, where := range f.where {
		if label, _, ok := strings.Cut(where, "="); !ok || label == "" {
			return nil, usagef("--where takes LABEL=VALUE or LABEL!=VALUE, such as region=north, not %q", where)
		}
	}
	return f.serverFlags.connect()
}

// fromFleet completes a flag with names that only a coordinator knows.
func (f *askingFlags) fromFleet(choices func(*client.Fleet) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(cmd.Context(), 3*time.Second)
		defer cancel()
		if readEnvironment(cmd.Flags()) != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		f.patience = 100 * time.Millisecond // nobody waits out a restart for a completion
		c, err := f.serverFlags.connect()
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		fleet, err := c.Fleet(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		names := slices.DeleteFunc(choices(fleet), func(name string) bool { return display.Safe(name) != name })
		slices.Sort(names)
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func (f *askingFlags) completeCounters() cobra.CompletionFunc {
	return f.fromFleet(func(fleet *client.Fleet) []string { return fleet.Counters })
}

func completeFlag(cmd *cobra.Command, name string, complete cobra.CompletionFunc) {
	if err := cmd.RegisterFlagCompletionFunc(name, complete); err != nil {
		panic(err) // The flag's name is misspelt in this program.
	}
}

// An outputFormat is the value of --output.
type outputFormat string

const (
	outputTable outputFormat = "table"
	outputJSON  outputFormat = "json"
	outputCSV   outputFormat = "csv"
)

func (o *outputFormat) String() string { return string(*o) }
func (o *outputFormat) Type() string   { return "format" }

func (o *outputFormat) Set(text string) error {
	if !slices.Contains([]outputFormat{outputTable, outputJSON, outputCSV}, outputFormat(text)) {
		return errors.New("choose table, json or csv")
	}
	*o = outputFormat(text)
	return nil
}

// terminalSize returns zeros unless w is a terminal that can be drawn on.
func terminalSize(w io.Writer) (width, height int) {
	if f, ok := w.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		if width, height, err := term.GetSize(int(f.Fd())); err == nil {
			return width, height
		}
	}
	return 0, 0
}

func pageFor(w io.Writer) display.Page {
	width, _ := terminalSize(w)
	return display.Page{Now: time.Now(), Width: width, Color: width > 0 && os.Getenv("NO_COLOR") == ""}
}

// chooseCounter checks --by against the counters of an answer. Without it, it picks bytes_saved or else the first.
func chooseCounter(by string, counters []string) (string, error) {
	if by == "" && len(counters) > 0 {
		by = counters[max(0, slices.Index(counters, "bytes_saved"))]
	}
	if !slices.Contains(counters, by) {
		return "", usagef("--by must be one of the fleet's counters: %s", strings.Join(counters, ", "))
	}
	return by, nil
}

// printCoverage says on standard error what a table would say of counters that were not all counted.
func printCoverage(cmd *cobra.Command, coverage client.Coverage, branches int) {
	for _, note := range display.CoverageNotes(coverage, branches, time.Now()) {
		cmd.PrintErrln(display.Safe(note))
	}
}

// blameUsage counts a question that the coordinator found wrong, such as an
// unknown counter, as a mistake on the command line.
func blameUsage(err error) error {
	if p, ok := errors.AsType[*client.Problem](err); ok && p.Status == http.StatusBadRequest && !p.Unverified {
		return usageError{err}
	}
	return err
}
