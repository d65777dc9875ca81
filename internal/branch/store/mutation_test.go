package store

import (
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

// TestKill is skipped, since it builds the program anew, without the break.
func TestEachMutationIsCaught(t *testing.T) { mutation.CheckTable(t, "TestKill") }
