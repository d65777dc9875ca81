package client

import (
	"errors"
	"math/big"
	"regexp"
)

// A MinCoverage is the share of a question's branches that must not be missing for an incomplete
// answer to be good enough, such as "99%". No incomplete answer meets the empty one.
type MinCoverage string

// The sign is needed, since 1 could mean either all or hardly any.
var percentage = regexp.MustCompile(`^(\d{1,3}(?:\.\d{1,9})?) ?%$`)

// percent is exact, so that 99% takes 2,376 of 2,400 branches. It is nil unless m is valid.
func (m MinCoverage) percent() *big.Rat {
	match := percentage.FindStringSubmatch(string(m))
	if match == nil {
		return nil
	}
	percent, _ := new(big.Rat).SetString(match[1])
	if percent.Cmp(big.NewRat(100, 1)) > 0 {
		return nil
	}
	return percent
}

// Check returns an error unless m is a percentage.
func (m MinCoverage) Check() error {
	if m.percent() == nil {
		return errors.New("write a percentage of up to 100 with its sign, such as 99% or 99.5%")
	}
	return nil
}

// IsMet reports whether an incomplete answer is good enough. One that is unverified never is,
// since its roster may lack branches.
func (m MinCoverage) IsMet(unverified *Unverified, missing, branches int) bool {
	least, covered := m.percent(), int64(branches-missing)
	if least == nil || unverified != nil || covered <= 0 {
		return false
	}
	return big.NewRat(100*covered, int64(branches)).Cmp(least) >= 0
}
