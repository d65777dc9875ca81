package item_test

import (
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/mutation"
)

func TestEachMutationIsCaught(t *testing.T) { mutation.CheckTable(t, "") }
