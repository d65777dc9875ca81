package ship

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/item"
)

// A URL that is too long for a key is still traffic of its host and its folder, and a client must not hide by padding its query.
func TestALongURLCountsUnderItsStart(t *testing.T) {
	w := newWorld(t)
	long := "/video/b.bin?" + strings.Repeat("é", item.MaxKeyBytes)
	fits := "/" + strings.Repeat("a", item.MaxKeyBytes-1)
	w.write(w.line(long+"1", 1, 0) + w.line(long+"2", 2, 0) + w.line(long+"2", 2, 0) + w.line(fits, 8, 0))
	w.must(w.poll())
	var sum uint64
	counted := w.counted()
	for key, n := range counted {
		w.must(item.CheckKey([]byte(key)))
		if strings.HasPrefix(key, "/video/b.bin?") {
			sum += n
		}
	}
	if sum != 5 || len(counted) != 3 || counted[fits] != 8 {
		t.Errorf("the long URLs have counted %d of 5, among %d keys of 3", sum, len(counted))
	}
	w.expectAdmitted(false)
	w.expectTheSameAgain()
}

// The branch may have such a batch as an earlier build made it.
func TestABatchThatLeftOutALongURLIsMadeAgainWithoutIt(t *testing.T) {
	p, err := newWorld(t).config.Rules.compile()
	if err != nil {
		t.Fatal(err)
	}
	if batch := (extent{}).batch(p, []byte("1 /"+strings.Repeat("a", item.MaxKeyBytes)+" 1\n")); batch.Len() != 0 {
		t.Errorf("it has %d keys", batch.Len())
	}
}
