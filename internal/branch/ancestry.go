package branch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/fernway/treetop/internal/durable"
	"github.com/fernway/treetop/internal/lineage"
)

// ancestrySuffix is added to the note's path for the file of its Ancestry: a checksum as the note's, and JSON.
// That is too long to write with every batch. Without the file an old mark can only pass for a loss, so no error in it stops anything.
const ancestrySuffix = ".runs"

func (n *noteFile) readAncestry() (ancestry *lineage.Tip) {
	file, err := os.OpenFile(n.path+ancestrySuffix, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	raw, _ := io.ReadAll(io.LimitReader(file, maxNoteBytes)) // what is cut short fails its checksum
	sum, text, _ := bytes.Cut(raw, []byte(" "))
	if string(sum) != n.sum(text) || json.Unmarshal(text, &ancestry) != nil {
		return nil
	}
	return ancestry
}

func (n *noteFile) saveAncestry(ancestry *lineage.Tip) {
	text, _ := json.Marshal(ancestry) // numbers cannot fail
	if err := durable.Replace(n.path+ancestrySuffix, fmt.Appendf(nil, "%s %s", n.sum(text), text)); err != nil {
		n.log.Warn("could not list the earlier runs beside the note, so after a loss an old mark may pass for another", "error", err)
	}
}
