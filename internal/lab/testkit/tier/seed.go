package tier

import (
	"os"
	"strconv"
	"testing"
)

const (
	// SeedVariable names the environment variable that gives property tests another seed.
	SeedVariable = "TREETOP_TEST_SEED"
	// FirstSeed is their seed without it.
	FirstSeed = 1
)

// Seed returns the seed of a property test. One that needs several counts up from it.
// It is the same in each run, but `make soak` draws fresh ones. To keep one that has failed,
// put a comment such as //test:seed 123 above the test.
func Seed(t testing.TB) uint64 {
	t.Helper()
	text := os.Getenv(SeedVariable)
	if text == "" {
		return FirstSeed
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		t.Fatalf("%s: %v", SeedVariable, err)
	}
	return seed
}
