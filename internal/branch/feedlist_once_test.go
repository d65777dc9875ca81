package branch

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch/store"
)

func TestAShipperThatStopsAtTheEndLeavesAListOfFeeds(t *testing.T) {
	dir := t.TempDir()
	st, err := store.Open(store.Options{Dir: dir, Branch: "b1", Counters: []string{"requests"}})
	if err != nil {
		t.Fatal(err)
	}
	defer st.Close()
	f, err := openFeeds(dir, st, nil, time.Now, nil)
	if err != nil {
		t.Fatal(err)
	}
	f.unpresume("nginx")
	if err := f.save(); err != nil {
		t.Fatal(err)
	}
	if list, kept := st.Kept(feedsFile); !kept || list != "" {
		t.Errorf("the store has the list %q: %t", list, kept)
	}
}
