package main

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
)

// A minCoverage is the value of --min-coverage. The zero value accepts only an exact answer.
type minCoverage struct {
	text string
	// percent is exact, so that 99% takes 2,376 of 2,400 branches.
	percent *big.Rat
}

func (m *minCoverage) register(cmd *cobra.Command) {
	// It lets a report run while some shop is away. It is off because a script that does not expect it would take bounds for totals (journal 421).
	cmd.Flags().Var(m, "min-coverage", "exit with 0 from an incomplete answer if at least this `share` of the branches is not missing, such as 99%")
}

func (m *minCoverage) String() string { return m.text }
func (m *minCoverage) Type() string   { return "share" }

// The sign is needed, since 1 could mean either all or hardly any.
var percentage = regexp.MustCompile(`^(\d{1,3}(?:\.\d{1,9})?) ?%$`)

func (m *minCoverage) Set(text string) error {
	if match := percentage.FindStringSubmatch(text); match != nil {
		if percent, _ := new(big.Rat).SetString(match[1]); percent.Cmp(big.NewRat(100, 1)) <= 0 {
			m.text, m.percent = text, percent
			return nil
		}
	}
	return errors.New("write a percentage of up to 100 with its sign, such as 99% or 99.5%")
}

// judge returns errIncomplete unless an answer is good enough. One that is unverified never is, since its roster may lack branches.
func (m *minCoverage) judge(status client.Status, unverified *client.Unverified, missing, branches int) error {
	covered := int64(branches - missing)
	if status == client.Exact || m.percent != nil && unverified == nil && covered > 0 && big.NewRat(100*covered, int64(branches)).Cmp(m.percent) >= 0 {
		return nil
	}
	return errIncomplete
}
