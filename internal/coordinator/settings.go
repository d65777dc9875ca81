package coordinator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// The settings cross a branch's link with each hello and each stamp.
	maxSettingsBytes = 1024
	// Each address that does not answer costs every branch a dial now and then.
	maxCoordinators = 8
	// mostPersonal is the longest retention of the personal spaces.
	mostPersonal = 30 * 24 * time.Hour
)

var hostName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

func (n *Node) serveSettings(w http.ResponseWriter, _ *http.Request) error {
	return httpapi.WriteJSON(w, n.ledger.Settings())
}

func (n *Node) changeSettings(w http.ResponseWriter, r *http.Request) error {
	settings, err := readSettings(r, n.ledger.Settings())
	if err != nil {
		return err
	}
	settings.Unwitnessed = false // an earlier reply may have been edited and sent back
	settings.Zones = n.zonesAfter(r.Context(), settings.Zone)
	if err := checkSettings(settings); err != nil {
		return httpapi.Problemf(http.StatusBadRequest, "nothing was stored: %v", err)
	}
	settings, err = n.ledger.SetSettings(r.Context(), settings)
	if errors.Is(err, fleetstate.ErrStaleSettings) {
		return httpapi.Problemf(http.StatusPreconditionFailed, "%v; nothing was stored: make the change again, with the version that GET /v1/settings gives", err)
	} else if err != nil {
		return n.unsaved(err)
	}
	n.http.Audit("settings", "who", n.http.Caller(r), "from", r.RemoteAddr, "version", settings.Version,
		"coordinators", settings.Coordinators, "drop_params", settings.DropParams, "keep_params", settings.KeepParams, "min_coverage", settings.MinCoverage,
		"zone", settings.Zone, "personal_seconds", settings.PersonalSeconds)
	settings.Unwitnessed = n.publish(r.Context())
	return httpapi.WriteJSON(w, settings)
}

// readSettings returns the settings that a request asks for. One that it leaves out stays as it is, since the sender may be
// of a release that does not know it. If that leaves nothing to change, the sender must have meant to clear one, and is told how.
func readSettings(r *http.Request, before client.Settings) (client.Settings, error) {
	body := json.RawMessage("{}")
	if err := readJSON(r, &body); err != nil {
		return before, err
	}
	var given, merged client.Settings
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&given); err != nil {
		return before, httpapi.Problemf(http.StatusBadRequest, "the body must be the settings, as JSON: %v", err)
	}
	if given.Version != before.Version || fleetstate.SameSettings(given, before) {
		return given, nil // the ledger refuses a change from another version
	}
	present, _ := json.Marshal(before) // strings cannot fail
	_ = errors.Join(json.Unmarshal(present, &merged), json.Unmarshal(body, &merged))
	if fleetstate.SameSettings(merged, before) {
		return before, httpapi.Problemf(http.StatusBadRequest, "nothing was changed: a setting that is left out stays as it is. "+
			`To clear one, give its empty value, as in "personal_seconds": 0, or use the command of this release`)
	}
	return merged, nil
}

func checkSettings(settings client.Settings) error {
	text, _ := json.Marshal(settings) // strings cannot fail
	if len(text) > maxSettingsBytes || len(settings.Coordinators) > maxCoordinators {
		return fmt.Errorf("the settings may have %d bytes and %d coordinators, not %d and %d", maxSettingsBytes, maxCoordinators, len(text), len(settings.Coordinators))
	}
	for i, addr := range settings.Coordinators {
		if !isDialable(addr) {
			return fmt.Errorf("a coordinator's address must be the HOST:PORT at which branches reach it, not %q", addr)
		} else if slices.Contains(settings.Coordinators[:i], addr) {
			return fmt.Errorf("the coordinator %s is named twice", addr)
		}
	}
	if err := settings.MinCoverage.Check(); err != nil && settings.MinCoverage != "" {
		return fmt.Errorf("min-coverage: %w", err)
	}
	if settings.PersonalSeconds < 0 || settings.PersonalSeconds > int64(mostPersonal.Seconds()) {
		return fmt.Errorf("personal data may be kept for up to %.0f days, not %d seconds", mostPersonal.Hours()/24, settings.PersonalSeconds)
	}
	if _, err := window.LoadZone(settings.Zone); err != nil {
		return fmt.Errorf("zone: %w", err)
	}
	return item.CheckParams(false, settings.DropParams, settings.KeepParams)
}

func isDialable(addr string) bool {
	host, port, err := net.SplitHostPort(addr)
	if number, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || number == 0 {
		return false
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return hostName.MatchString(host)
}
