package item

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// CheckParams says what is wrong with a choice of the parameters that a key keeps of its query.
func CheckParams(dropQuery bool, drop, keep []string) error {
	if len(drop) > 0 && len(keep) > 0 || dropQuery && len(drop)+len(keep) > 0 {
		return errors.New("give only one of --drop-query, --drop-param and --keep-param")
	}
	for _, pattern := range slices.Concat(drop, keep) {
		if pattern == "" || strings.ContainsAny(strings.TrimSuffix(pattern, "*"), "*?&= ") {
			return fmt.Errorf("a parameter is a name such as token, or the start of one such as utm_*, and not %q", pattern)
		}
	}
	return nil
}
