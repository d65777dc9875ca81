package cachetest

import (
	"fmt"
	"hash/crc32"
	"time"
)

// NginxHit returns the line that nginx's module writes for a hit, for tests that need no real nginx.
func NginxHit(ended time.Time, host, uri string, size int) string {
	line := fmt.Sprintf("\ttreetop nginx2 %d.%03d \"GET\" %q %q 0 0 200 %d hit %[5]d", ended.Unix(), ended.UnixMilli()%1000, host, uri, size)
	return fmt.Sprintf("%s %08x .\n", line, crc32.ChecksumIEEE([]byte(line)))
}
