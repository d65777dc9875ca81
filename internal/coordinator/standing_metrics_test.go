package coordinator

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/client"
)

func TestBoundsStillHoldAsFloats(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := client.Count(rapid.Uint64().Draw(t, "n"))
		exact, lower, upper := new(big.Float).SetUint64(uint64(n)), toFloat(n, big.ToNegativeInf), atMost(&n)
		if big.NewFloat(lower).Cmp(exact) > 0 || big.NewFloat(upper).Cmp(exact) < 0 || n < 1<<53 && lower != upper {
			t.Fatalf("%d is served as %f to %f", n, lower, upper)
		}
	})
}
