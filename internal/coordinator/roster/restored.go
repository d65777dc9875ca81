package roster

// A store that was put back from a copy does not know whom it heard after that copy was made. So it notes the
// branches of its roster: each may have counted until the restore, even if it is removed before it is heard again.

import (
	"context"
	"encoding/json"
	"maps"
	"time"
)

const unheardKey = "unheard"

// unheard is the record of that key. Its times are in Unix seconds.
type unheard struct {
	// Restored is the last restore that has been noted.
	Restored int64 `json:"restored"`
	// Until has the time of a restore for each branch that was not heard afterwards.
	Until map[string]int64 `json:"until"`
}

// NoteRestore reads what earlier starts have noted, and adds any restore of the coordinator's own store.
// Call it after Load, and before the roster is changed. If it cannot write, the next start tries again.
func (l *Ledger) NoteRestore(ctx context.Context, own Store) error {
	ours, err := own.Read(ctx, RestoredKey, unheardKey)
	if err != nil {
		return err
	}
	restored, _ := time.Parse(time.RFC3339, string(ours[RestoredKey])) // most have none
	return Update(ctx, l.store, unheardKey, func(old []byte) ([]byte, error) {
		all := unheard{Until: map[string]int64{}}
		for _, text := range [][]byte{old, ours[unheardKey]} {
			var one unheard
			_ = json.Unmarshal(text, &one) // most have none
			all.add(one)
		}
		if restored.Unix() > all.Restored {
			all.Restored = restored.Unix()
			for _, e := range l.Roster().Entries {
				all.Until[e.Name] = all.Restored
			}
		}
		maps.DeleteFunc(all.Until, func(branch string, until int64) bool { return l.Mark(branch).Seen > until })
		if all.Restored == 0 {
			return nil, nil
		}
		l.unheard.Store(&all)
		return json.Marshal(all)
	})
}

func (u *unheard) add(more unheard) {
	u.Restored = max(u.Restored, more.Restored)
	for branch, until := range more.Until {
		u.Until[branch] = max(u.Until[branch], until)
	}
}

// Unheard returns the branches that have not been heard since a restore, each with the Unix time of that.
func (l *Ledger) Unheard() map[string]int64 {
	until := map[string]int64{}
	if all := l.unheard.Load(); all != nil {
		maps.Copy(until, all.Until)
	}
	maps.DeleteFunc(until, func(branch string, until int64) bool { return l.Mark(branch).Seen > until })
	return until
}
