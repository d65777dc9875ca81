package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
)

// A minCoverage is the value of --min-coverage. The zero value leaves it to the fleet's setting.
type minCoverage struct{ own client.MinCoverage }

func (m *minCoverage) register(cmd *cobra.Command) {
	// It lets a report run while some shop is away. It is off because a script that does not expect it would take bounds for totals (journal 421).
	cmd.Flags().Var(m, "min-coverage", "exit with 0 from an incomplete answer if at least this `share` of the branches is not missing, such as 99% (default: the fleet's setting, or 100%)")
}

func (m *minCoverage) String() string { return string(m.own) }
func (m *minCoverage) Type() string   { return "share" }

func (m *minCoverage) Set(text string) error {
	m.own = client.MinCoverage(text)
	return m.own.Check()
}

// judge returns errIncomplete unless an answer is exact, or meets the flag or else the fleet's setting.
func (m *minCoverage) judge(fleet client.MinCoverage, status client.Status, unverified *client.Unverified, missing, branches int) error {
	if status == client.Exact || cmp.Or(m.own, fleet).IsMet(unverified, missing, branches) {
		return nil
	}
	return errIncomplete
}
