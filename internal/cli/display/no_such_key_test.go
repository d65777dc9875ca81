package display

import (
	"strings"
	"testing"
)

func TestTheHintForAMissingKeyFitsItsSpace(t *testing.T) {
	t.Parallel()
	if got := noSuchKey("status", false); strings.Contains(got, "starts with its host") || !strings.Contains(got, "top --of status") {
		t.Error(got)
	}
}
