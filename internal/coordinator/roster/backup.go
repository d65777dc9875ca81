package roster

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// FleetKey, in a fleet.db, names the fleet that it belongs to.
const FleetKey = "fleet"

// Backup returns a fleet.db with all that the ledger has.
func (l *Ledger) Backup(fleet string) []byte {
	all := l.snapshot()
	all[FleetKey] = []byte(fleet)
	if u := l.unheard.Load(); u != nil {
		all[unheardKey], _ = json.Marshal(u) // strings and numbers cannot fail
	}
	return encodeFile(all)
}

// A Backup is a fleet.db that has been read and found sound.
type Backup struct {
	Roster             *Roster
	Revocations, Marks int

	fleet string
	state *fleetstate.State
}

// ReadBackup checks every record of a fleet.db.
func ReadBackup(data []byte) (*Backup, error) {
	if !hasFileTag(data) {
		return nil, fmt.Errorf("it is not a %s", FileName)
	}
	all, err := decodeFile(data)
	if err != nil {
		return nil, err
	}
	state, err := fleetstate.Decode(all, time.Now())
	if err != nil {
		return nil, err
	}
	var stored marks
	b := &Backup{Revocations: len(state.Revocations), fleet: string(all[FleetKey]), state: state}
	b.Roster, err = unpackRoster(state.Roster)
	err = errors.Join(err, stored.absorb(nil, all), stored.absorbV1(nil, all))
	if err != nil {
		return nil, err
	}
	stored.each(func(*markShard, *heldMark) { b.Marks++ })
	return b, nil
}

// Replaces reports whether b has every change that an older backup has, but for any that a person has written off.
func (b *Backup) Replaces(older *Backup) bool {
	return b.fleet == older.fleet && b.state.Knows(older.state.Evidence())
}
