package accesslog

import (
	"encoding/binary"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // a container may have no zones
)

// localZone is a variable so that a test can be anywhere.
var localZone = zoneOf(os.Getenv("TZ"))

// zoneOf returns the zone in which the C library, and so a cache, writes times. Go knows only the
// names of zones, and takes a rule such as EST5EDT,M3.2.0,M11.1.0 for UTC.
func zoneOf(tz string) *time.Location {
	tz = strings.TrimPrefix(tz, ":")
	if _, err := time.LoadLocation(tz); err == nil || !strings.ContainsAny(tz, "0123456789") || tz[0] == '/' {
		return time.Local
	}
	// Go does read a rule at the end of a zone's file (RFC 8536). This one has one type and no transitions.
	block := append([]byte("TZif2"), make([]byte, 15+4*4)...)
	block = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(block, 1), 1)
	block = append(block, make([]byte, 6+1)...)
	zone, err := time.LoadLocationFromTZData(tz, []byte(string(block)+string(block)+"\n"+tz+"\n"))
	if err != nil {
		return time.Local
	}
	return zone
}
