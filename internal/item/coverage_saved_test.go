package item

import (
	"bytes"
	"encoding/gob"
	"testing"
)

// Bug 374. An earlier coordinator relied on reports that may hide an overflow, and saved that with its views.
func TestAnEarlierBuildsWordOnWhatIsUnnamedIsNotRead(t *testing.T) {
	var saved bytes.Buffer
	if err := gob.NewEncoder(&saved).Encode(struct {
		Seq         uint64
		WithUnnamed bool
	}{7, true}); err != nil {
		t.Fatal(err)
	}
	var c Coverage
	if err := gob.NewDecoder(&saved).Decode(&c); err != nil || c.Seq != 7 || c.UnnamedHolds {
		t.Errorf("got %+v, %v", c, err)
	}
}
