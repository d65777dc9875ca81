package store

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// revertedJob returns a store with two batches of a job, and a copy that stands for its process after a revert with memory.
func revertedJob(t *testing.T) (s, old *Store, c *clock) {
	c = newClock()
	s = mustOpen(t, testOptions(vfs.NewMem(), c))
	runJob(t, s, true, 1, 2)
	old = copyOf(t, s)
	p := s.Pin()
	defer p.Close()
	wantError(t, old.alone(func(g *group) {
		g.committer.runs, g.committer.firstNew = []uint64{g.manifest.Runs.last()}, map[string]uint64{"job": 1}
		job := g.manifest.Producers["job"]
		job.tags = append(job.tags, p.manifest.Producers["job"].tags...)
		old.mu.Lock()
		defer old.mu.Unlock()
		old.manifest = old.manifest.clone()
		old.manifest.Producers["job"] = job
	}), nil)
	return s, old, c
}

// Bug 494. The lost history may end with an empty batch.
func TestARevertWithMemoryDoesNotLetNewBatchesPassForAReplay(t *testing.T) {
	for _, empty := range []bool{false, true} {
		s, old, c := revertedJob(t)
		for _, disk := range []*Store{s, old} {
			runJob(t, disk, true, 3, 5)
			if empty {
				must(disk.Apply(t.Context(), disk.NewBatch("job", 6)))
			}
			c.Add(60)
		}
		if empty {
			runJob(t, old, true, 7, 7)
		}
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		runJob(t, old, true, old.NextBatch("job"), old.NextBatch("job"))
		wantBehind(t, old, true)
		old = reopen(t, old)
		wantBehind(t, old, true)
		wantError(t, old.AcceptLoss(), nil)
		wantHeld(t, old, tipOf(s), true)
	}
}

// The job's last batch is from before the snapshot, or is replayed.
func TestASharedOrMissingTagIsNotDoubted(t *testing.T) {
	for _, last := range []uint64{2, 5} {
		s, old, c := revertedJob(t)
		runJob(t, s, true, 3, last)
		mustSend(t, s, "other", 1, one("/a", 1))
		c.Add(60)
		runJob(t, old, false, 3, last)
		mustSend(t, old, "other", 1, one("/a", 1))
		runJob(t, old, true, last+1, last+1)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		runJob(t, old, true, last+2, last+2)
		mustSend(t, old, "other", 2, one("/a", 1))
		wantBehind(t, old, false)
	}
}

// A coordinator's limit on a reply has no room for them.
func TestTheClaimsOfManyProducersHaveNoTagsOrEarlierOrigins(t *testing.T) {
	s, _ := forkedJob(t)
	s = reopen(t, s)
	runJob(t, s, true, 6, 6)
	for i := range mostTagged {
		if c := tipOf(s).Claims["job"]; c.Tag == 0 || c.Earlier == "" {
			t.Fatalf("among %d producers the claim is %+v", i+1, c)
		}
		mustSend(t, s, strconv.Itoa(i), 1, one("/a", 1))
	}
	if c := tipOf(s).Claims["job"]; c.Tag != 0 || c.Earlier != "" || c.Origin == 0 {
		t.Errorf("the claim is %+v", c)
	}
}
