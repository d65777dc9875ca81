package window

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"
)

// zoneinfo is the IANA time zone database, which is in the public domain. Every node must put midnight at the same
// second, so none reads its machine's own zones, which may be older or newer. time.LoadLocation would prefer those.
//
//go:generate sh -c "install -m 644 $GOROOT/lib/time/zoneinfo.zip ."
//go:embed zoneinfo.zip
var zoneinfo string

// locations has each zone that has been loaded, by its name.
var locations sync.Map

// LoadZone returns the zone with a name. The empty name is UTC.
func LoadZone(name string) (*time.Location, error) {
	if name == "" || name == "UTC" {
		return time.UTC, nil
	} else if zone, ok := locations.Load(name); ok {
		return zone.(*time.Location), nil
	}
	zone, err := readZone(name)
	if err != nil {
		return time.UTC, fmt.Errorf("%q is not a time zone such as Europe/Berlin or UTC", name)
	}
	locations.Store(name, zone)
	return zone, nil
}

func readZone(name string) (*time.Location, error) {
	zones, err := zip.NewReader(strings.NewReader(zoneinfo), int64(len(zoneinfo)))
	if err != nil {
		return nil, err
	}
	// Debian has each zone under these two folders as well, and a fleet may have stored such a name.
	data, err := fs.ReadFile(zones, strings.TrimPrefix(strings.TrimPrefix(name, "posix/"), "right/"))
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData(name, data)
}
