package fleet

// Branches keep their past by the zones that they were told. After a theft only a receipt under the stolen
// seal may have those. A thief can have made it up, so it holds only once an administrator chooses its zone again.

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/durable"
)

func (f *Fleet) lostZonesFile() string {
	return filepath.Join(filepath.Dir(f.config.Store), "lost-zones.json")
}

// noteLostZones keeps the zones of the newest settings that the store lacks, of those under a stolen seal.
func (f *Fleet) noteLostZones(shown client.Settings) {
	stored, possible := f.ledger.Settings().Version, shown.Version <= time.Now().UnixMilli() && shown.ArePossible(f.config.Now().Unix())
	f.receipts.mu.Lock()
	defer f.receipts.mu.Unlock()
	if possible && shown.Version > max(stored, f.receipts.lost.Version) {
		f.receipts.lost = client.Settings{Version: shown.Version, Zones: shown.Zones}
	}
}

// newestLostZones returns the newer of those that were noted and those that were saved. Its version is 0 if there are none.
func (f *Fleet) newestLostZones() (saved client.Settings) {
	text, _ := os.ReadFile(f.lostZonesFile()) // most have none
	err := json.Unmarshal(text, &saved)
	f.receipts.mu.Lock()
	defer f.receipts.mu.Unlock()
	if err != nil || f.receipts.lost.Version > saved.Version {
		return f.receipts.lost
	}
	return saved
}

// SaveLostZones makes them outlast a restart. Call it at a recovery, after which the branches' receipts are replaced.
func (f *Fleet) SaveLostZones() error {
	lost := f.newestLostZones()
	if lost.Version == 0 {
		return nil
	}
	text, _ := json.Marshal(lost) // strings cannot fail
	return durable.Replace(f.lostZonesFile(), text)
}

// LostZones returns them if they end in this zone, and the fleet's has not been changed since.
func (f *Fleet) LostZones(zone string) (_ client.Zones, found bool) {
	lost := f.newestLostZones()
	changedSince := slices.ContainsFunc(f.ledger.Settings().EarlierZones, func(z window.EarlierZone) bool { return z.Until >= lost.Version/1000 })
	return lost.Zones, lost.Version != 0 && cmp.Or(lost.Zone, "UTC") == cmp.Or(zone, "UTC") && !changedSince
}
