package varnish

import (
	"bytes"
	"fmt"
	"strconv"
)

// failedWrite starts the Debug record of a write to a client that has hung up or timed out.
const failedWrite = "Write error, "

// deductUnsent corrects the size of the body in a transaction's records, which describe has checked.
//
// Over HTTP/1, Varnish accounts for the bytes that it queued for the socket, which for a hit is the
// whole object. If the write fails, a Debug record has the length of what was still in the queue.
func (d dialect) deductUnsent(records []byte) {
	const bodyField = 4 // of ReqAcct
	var unsent uint64
	for len(records) > 0 {
		tag, size := d.firstRecord(records)
		text := records[d.headSize:size]
		records = records[size:]
		if tag == d.tagDebug && bytes.HasPrefix(text, []byte(failedWrite)) {
			_, _ = fmt.Sscanf(string(text), failedWrite+"retval = %d, len = %d", new(int), &unsent) // else it stays 0
		} else if tag == d.tagAccounts && unsent > 0 {
			if fields := bytes.Fields(text); len(fields) > bodyField {
				body := fields[bodyField]
				queued, _ := strconv.ParseUint(string(body), 10, 64) // Varnish writes a number
				// Leading zeros keep the record's length.
				copy(body, fmt.Sprintf("%0*d", len(body), queued-min(queued, unsent)))
			}
		}
	}
}
