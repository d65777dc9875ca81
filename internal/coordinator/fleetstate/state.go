package fleetstate

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"reflect"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// HeadKey is the record that every transaction on the state changes.
const HeadKey = "head"

const (
	rosterKey   = "roster"
	settingsKey = "settings"
	// Revocations and invitations are spread over Shards records each, since etcd limits a record's size.
	revocationsKey = "revocations"
	invitationsKey = "invitations"
	eraKey         = "history/"
	pastKey        = eraKey + "past"
	idsPerRecord   = 1024
)

// Prefixes covers the keys that Decode reads.
var Prefixes = []string{HeadKey, rosterKey, settingsKey, revocationsKey, invitationsKey, eraKey, seatsKey}

// Shards is how many records a map is spread over.
const Shards = 64

// Shard returns the number of the record for a name.
func Shard(name string) int { return int(crc32.ChecksumIEEE([]byte(name)) % Shards) }

// Records are values by key.
type Records = map[string][]byte

// A State is what a store held at one moment, but for marks and hints. It never changes once made.
// The zero State is that of an empty store.
type State struct {
	Head
	Roster Roster
	// Files has the version at which each of the last roster files was applied, by its digest.
	Files map[uint64]int64
	// Resent is explained in resent.go.
	Resent map[string]int64
	// Revocations is by serial number, and Invitations by branch.
	Revocations map[string]client.Revocation
	Invitations map[string]Invitation
	Settings    client.Settings

	// ids has the id of each change, also of those that a recovery has kept: len(ids) = Stamp.Number.
	ids  []uint64
	past past
	// head and seats are those records as they were read, or nil.
	head, seats []byte
	// v1Unseated has the records of revocations and invitations as they were read, or nil for each that is absent, if the store has format 1.
	v1Unseated Records
}

// A Head is the value of HeadKey.
type Head struct {
	Stamp Stamp `json:"stamp"`
	// Txn is drawn by each transaction, so no head repeats an earlier one.
	Txn    uint64 `json:"txn"`
	Vetoes []Veto `json:"vetoes,omitempty"`
	// Filling means that a lone coordinator has begun to hand its state over, and not finished.
	Filling bool `json:"filling,omitempty"`
}

// A Roster is one version of the list of branches. Version 0 means that there is none.
type Roster struct {
	Version int64  `json:"version"`
	CSV     []byte `json:"csv_gzip"`
}

// past is what a state knows of the eras before its own.
type past struct {
	// WrittenOff has, for an era, the highest number of a stamp that no longer vetoes.
	WrittenOff map[uint64]uint64 `json:"written_off,omitempty"`
	// Void names the stolen authorities whose stamps have all been written off.
	Void map[string]bool `json:"void,omitempty"`
	V1   *v1Past         `json:"v1,omitempty"`
}

// A jsonRecord is the JSON of the roster, or of a shard of revocations or invitations.
type jsonRecord struct {
	Roster      *Roster                      `json:"roster,omitempty"`
	Files       map[uint64]int64             `json:"files,omitempty"`
	Resent      map[string]int64             `json:"resent,omitempty"`
	Revocations map[string]client.Revocation `json:"revocations,omitempty"`
	Invitations map[string]Invitation        `json:"invitations,omitempty"`
}

func idsKey(record int) string { return fmt.Sprintf("%s%06d", eraKey, record) }

func invitationsShard(n int) string { return fmt.Sprintf("%s/%02d", invitationsKey, n) }

func damaged(key string, err error) error {
	return fmt.Errorf("the stored record %q is damaged: %w", key, err)
}

// Decode returns the state in records that were read together. It ignores keys that are not the state's.
func Decode(records Records, now time.Time) (*State, error) {
	s, all := &State{head: records[HeadKey], seats: records[seatsKey]}, jsonRecord{Roster: &Roster{}}
	for key, value := range records {
		var into any
		switch kind, _, _ := strings.Cut(key, "/"); {
		case key == HeadKey:
			into = &s.Head
		case key == settingsKey:
			into = &s.Settings
		case key == pastKey:
			into = &s.past
		case key == rosterKey, kind == revocationsKey, kind == invitationsKey:
			into = &all // each adds to its maps
		default:
			continue
		}
		if err := json.Unmarshal(value, into); err != nil {
			return nil, damaged(key, err)
		}
	}
	if s.Filling || all.Roster == nil {
		return &State{Head: s.Head, head: s.head}, nil
	}
	s.Roster, s.Files, s.Resent, s.Revocations, s.Invitations = *all.Roster, all.Files, all.Resent, all.Revocations, all.Invitations
	if s.IsV1() {
		s.v1Unseated = Records{revocationsKey: records[revocationsKey]}
		for n := range Shards {
			s.v1Unseated[invitationsShard(n)] = records[invitationsShard(n)]
		}
		return s.fromV1(records[rosterKey], now)
	}
	for n := 0; uint64(len(s.ids)) < s.Stamp.Number; n++ {
		ids := make([]uint64, min(idsPerRecord, s.Stamp.Number-uint64(len(s.ids))))
		if _, err := binary.Decode(records[idsKey(n)], binary.LittleEndian, ids); err != nil {
			return nil, damaged(idsKey(n), err)
		}
		s.ids = append(s.ids, ids...)
	}
	return s, nil
}

// IsEmpty reports whether nothing at all has been stored, or only part of a hand-over.
func (s *State) IsEmpty() bool { return s.Stamp.Number == 0 && len(s.Vetoes) == 0 }

// Unchanged reports whether a store whose HeadKey has this value still holds s.
func (s *State) Unchanged(head []byte) bool { return head != nil && bytes.Equal(head, s.head) }

// Condition returns what must hold in a store for it still to have s.
func (s *State) Condition() Records { return Records{HeadKey: s.head} }

// Records returns the records from which Decode makes s.
func (s *State) Records() Records {
	records := s.since(&State{})
	records[HeadKey] = encode(s.Head)
	return records
}

// since returns the records in which s differs from old, but for the head.
func (s *State) since(old *State) Records {
	records := Records{}
	if !reflect.DeepEqual(s.Roster, old.Roster) || !maps.Equal(s.Files, old.Files) || !maps.Equal(s.Resent, old.Resent) || old.IsV1() {
		records[rosterKey] = encode(fenced{jsonRecord{Roster: &s.Roster, Files: s.Files, Resent: s.Resent}, noSeats})
	}
	for n, shard := range changedShards(old.Revocations, s.Revocations, func(a, b client.Revocation) bool { return a == b }) {
		records[fmt.Sprintf("%s/%02d", revocationsKey, n)] = encode(jsonRecord{Revocations: shard})
	}
	for n, shard := range changedShards(old.Invitations, s.Invitations, Invitation.equal) {
		records[invitationsShard(n)] = encode(fenced{jsonRecord{Invitations: shard}, noSeats})
	}
	if s.Settings.Version != old.Settings.Version {
		records[settingsKey] = encode(s.Settings)
	}
	stored := len(old.ids)
	if old.head == nil {
		stored = 0
	}
	if stored == 0 || !reflect.DeepEqual(s.past, old.past) {
		records[pastKey] = encode(s.past)
	}
	for n := stored / idsPerRecord; stored < len(s.ids); n++ {
		stored = min((n+1)*idsPerRecord, len(s.ids))
		records[idsKey(n)], _ = binary.Append(nil, binary.LittleEndian, s.ids[n*idsPerRecord:stored]) // numbers cannot fail
	}
	return records
}

// changedShards returns the whole of each shard of next that has an entry which old lacks. No entry is ever dropped.
func changedShards[V any](old, next map[string]V, equal func(a, b V) bool) map[int]map[string]V {
	shards := map[int]map[string]V{}
	for name, value := range next {
		if was, ok := old[name]; !ok || !equal(was, value) {
			shards[Shard(name)] = map[string]V{}
		}
	}
	for name, value := range next {
		if shard := shards[Shard(name)]; shard != nil {
			shard[name] = value
		}
	}
	return shards
}

func encode(value any) []byte {
	text, _ := json.Marshal(value) // strings, numbers and times of this era cannot fail
	return text
}
