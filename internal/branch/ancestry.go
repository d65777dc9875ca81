package branch

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/sys/durable"
)

// ancestrySuffix is added to the note's path for the file of its Ancestry: a checksum as the note's, and JSON.
// That is too long to write with every batch. Without the file an old mark can only pass for a loss, so no error in it stops anything.
const ancestrySuffix = ".runs"

func (n *noteFile) readAncestry() (ancestry *lineage.Tip) {
	if !n.readSummed(n.path+ancestrySuffix, &ancestry) {
		return nil
	}
	return ancestry
}

func (n *noteFile) saveAncestry(ancestry *lineage.Tip) {
	if err := n.replaceSummed(durable.Replace, n.path+ancestrySuffix, ancestry); err != nil {
		n.log.Warn("could not list the earlier runs beside the note, so after a loss an old mark may pass for another", "error", err)
	}
}

// readSummed decodes a file that replaceSummed has written, and reports whether it is whole.
func (n *noteFile) readSummed(path string, value any) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	raw, _ := io.ReadAll(io.LimitReader(file, maxNoteBytes)) // what is cut short fails its checksum
	sum, text, _ := bytes.Cut(raw, []byte(" "))
	return string(sum) == n.sum(text) && json.Unmarshal(text, value) == nil
}

// replaceSummed has replace write a checksum as the note's, a space, and a value as JSON.
func (n *noteFile) replaceSummed(replace func(string, []byte) error, path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replace(path, fmt.Appendf(nil, "%s %s", n.sum(text), text))
}
