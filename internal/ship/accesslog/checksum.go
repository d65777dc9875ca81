package accesslog

import (
	"errors"
	"hash/crc32"
	"strconv"
	"strings"
)

var errChangedLine = errors.New("a line of the spool was changed after the cache wrote it")

// cutChecksum checks and removes the last field of a spool's line, which it is given without
// spoolMark and spoolEnd. That field is the CRC-32 (IEEE), in hex, of all before its space,
// spoolMark included.
func cutChecksum(line string) (string, error) {
	at := strings.LastIndexByte(line, ' ')
	sum, err := strconv.ParseUint(line[at+1:], 16, 32)
	if at < 0 || err != nil || uint32(sum) != crc32.Update(markChecksum, crc32.IEEETable, []byte(line[:at])) {
		return "", errChangedLine
	}
	return line[:at], nil
}

var markChecksum = crc32.ChecksumIEEE([]byte(spoolMark))
