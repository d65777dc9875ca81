package window

import "regexp"

var shipperProducer = regexp.MustCompile(`^(.+)\.[a-z2-7]{8}$`)

// ShipperOf returns NAME, if a producer is called as a shipper's are: NAME.RANDOM.
func ShipperOf(producer string) (name string, ok bool) {
	if m := shipperProducer.FindStringSubmatch(producer); m != nil {
		return m[1], true
	}
	return "", false
}

// A Source says what kind of log a shipper's batch was made from. It is no part of the batch's contents.
type Source struct {
	// Name is the shipper's.
	Name string `json:"name"`
	// Spool means that the log is a spool, and not one that is followed.
	Spool bool `json:"spool,omitempty"`
	// Live means that the shipper goes on reading as the log grows.
	Live bool `json:"live,omitempty"`
	// SkipsImport is the Unix time up to which the shipper has left out the imported lines, or 0. Earlier releases give none.
	SkipsImport *int64 `json:"skips_import,omitempty"`
	// ImportBytes is the ImportedBytes of the imports that it left out, or 0 if that is not known.
	ImportBytes int64 `json:"import_bytes,omitempty"`
	// ApartFrom names the shippers whose logs have none of this one's requests.
	ApartFrom []string `json:"apart_from,omitempty"`
	// NeedsApart means that another followed log is taken to have this one's requests, unless either
	// names the other. An outbox from before that rule does not say so, and two such are apart.
	NeedsApart bool `json:"needs_apart,omitempty"`
}
