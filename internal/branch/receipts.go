package branch

import (
	"maps"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/wire"
)

// receiptsFile has a wire.Receipts. One that is damaged fails its seal at a coordinator.
const receiptsFile = "receipts"

func readReceipts(path string) map[string]*wire.Receipt {
	var found wire.Receipts
	if data, err := os.ReadFile(path); err != nil || proto.Unmarshal(data, &found) != nil {
		return nil // coordinators send them again
	}
	return found.Whole
}

func (w *witness) heldReceipts() map[string]*wire.Receipt {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.receipts
}

// hearReceipts keeps a request's receipts, and says which the branch has. Call it before hear, which may replace the stamp.
func (w *witness) hearReceipts(request *wire.Request) *wire.Receipts {
	if request.Receipts == nil {
		return nil
	}
	if len(request.Receipts.Whole) > 0 {
		w.keepReceipts(request.KnownStamp, proto.CloneOf(request.Receipts).Whole)
	}
	told := &wire.Receipts{Whole: map[string]*wire.Receipt{}}
	// The order is random, so if there are too many to show, branches show different ones.
	for name, receipt := range w.heldReceipts() {
		id := wire.ReceiptID(receipt.GetText())
		told.Ids = append(told.Ids, id)
		if len(request.Receipts.Whole) == 0 && len(told.Whole) < wire.MaxShownReceipts && !slices.Contains(request.Receipts.Ids, id) {
			told.Whole[name] = receipt
		}
	}
	return told
}

// keepReceipts saves those of a coordinator that knows the branch's stamp. Any other's may be older than the ones that they replace.
func (w *witness) keepReceipts(knownStamp uint32, given map[string]*wire.Receipt) {
	w.scribe.write(func() {
		next := map[string]*wire.Receipt{}
		maps.Copy(next, w.heldReceipts())
		for name, receipt := range given {
			if len(name)+proto.Size(receipt) <= wire.MaxReceiptBytes && (next[name] != nil || len(next) < wire.MaxReceipts) {
				next[name] = receipt
			}
		}
		data, err := proto.Marshal(&wire.Receipts{Whole: next})
		if err == nil && knownStamp == wire.StampID(w.Stamp()) && replaceSummed(w.receiptsPath, data) == nil {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.receipts = next
		}
	})
}

// Successor implements link.Witness.
func (w *witness) Successor(authority string) []byte {
	return w.heldReceipts()[wire.SuccessorReceipt(authority)].GetText()
}
