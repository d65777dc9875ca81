package spool

// Clients' addresses and agents are personal data, so a cache writes them to its spool only if root
// has asked for that. The fleet's setting cannot decide it: Squid's format changes only at a reload.

import (
	"os"
	"strings"
)

// PersonalSuffix, after a spool's path, names the empty file by which root asks. nginx's module
// looks for it at each reload, Varnish's logger at each start, and a set-up for Squid.
const PersonalSuffix = ".personal"

func wantsPersonal(path string) bool {
	_, err := os.Stat(path + PersonalSuffix)
	return err == nil
}

// SquidsSettings returns the packaged settings, with the fields that the spool at a path is to have.
func SquidsSettings(path, packaged string) string {
	if !wantsPersonal(path) {
		return packaged
	}
	return strings.Replace(packaged, " url=%", " client=%>a agent=%#.380{User-Agent}>h url=%", 1)
}

// VarnishsFormat does the same for the format of a line. It returns any other text as it is.
func VarnishsFormat(path, packaged string) string {
	if fields, ok := strings.CutSuffix(packaged, " ."); ok && wantsPersonal(path) {
		return fields + ` client="%{VCL_Log:treetop_client}x" agent="%{VCL_Log:treetop_agent}x" .`
	}
	return packaged
}
