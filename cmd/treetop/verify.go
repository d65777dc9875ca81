package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/cli/display"
)

func newVerifyCommand() *cobra.Command {
	var folder folderFlags
	cmd := &cobra.Command{
		Use:   "verify --data DIR",
		Short: "Check every byte of a stopped branch's data folder",
		Long: `Check every byte of a stopped branch's data folder, and change nothing.

It names each damaged file and the offset of the damage, and then exits 1. A last write torn by a
power loss is not damage. A running branch makes the same checks whenever it is backed up.`,
		Example: "  treetop verify --data /var/lib/treetop/branch",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return folder.run(cmd, "is sound", func() (*store.Report, error) {
				report, err := store.Verify(vfs.Default, folder.dir)
				return report, errors.Join(err, branch.Verify(folder.dir))
			})
		},
	}
	folder.register(cmd)
	return cmd
}

// folderFlags are shared by the commands that end in a report on a data folder.
type folderFlags struct{ dir, output string }

func (f *folderFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "data", "", "the branch's data folder `DIR`")
	cmd.Flags().StringVar(&f.output, "output", "table", "the `FORMAT` of the report: table or json")
	_ = cmd.MarkFlagRequired("data") // it was just added
}

func (f *folderFlags) run(cmd *cobra.Command, outcome string, work func() (*store.Report, error)) error {
	if f.output != "table" && f.output != "json" {
		return usagef("--output takes table or json, not %q", f.output)
	}
	r, err := work()
	if err != nil {
		return err
	}
	if f.output == "json" {
		return display.JSON(cmd.OutOrStdout(), r, true)
	}
	text := fmt.Sprintf("%s %s: branch %s, %s, %s, %s", f.dir, outcome, display.Safe(r.Branch),
		counted(r.Keys, "key", "keys"), counted(r.Baselines, "baseline", "baselines"), counted(r.Seq, "batch", "batches"))
	if r.Seq > 0 {
		text += ", the last at " + r.LastBatch.Format(time.RFC3339)
	}
	text += ".\n"
	for _, producer := range slices.Sorted(maps.Keys(r.NextBatch)) {
		text += fmt.Sprintf("  it has the batches of %s up to %d\n", display.Safe(producer), r.NextBatch[producer]-1)
	}
	if r.KeysWithoutText > 0 {
		text += describeLostText(r.KeysWithoutText)
	}
	if r.LacksBaseline {
		text += lostBaselineText
	}
	if r.LacksCounts {
		text += lostCountsText
	}
	if r.Behind {
		text += "The branch is behind until its producers have replayed, or until 'treetop accept-loss'.\n" + replayText
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), text)
	return err
}

// replayText is for producers of a site's own.
const replayText = `If the branch has lost the note beside its identity too, each producer must send
its NEWEST batch first, with "Treetop-Numbering: remembered", and then go on from the number
in any 409. The shipper and the Go client do this by themselves.
`

const lostBaselineText = "Part of a baseline was lost to damage. Every count is kept, but the branch is missing from answers that start or end at that baseline.\n"

const lostCountsText = "Part of the keys on disk was lost to damage. The branch is missing from answers that need that part, until it has expired.\n"

func describeLostText(keys int) string {
	return fmt.Sprintf("The text of up to %s was lost to damage. Their counts are kept, but the branch is missing from answers that need that text.\n",
		counted(keys, "key", "keys"))
}
