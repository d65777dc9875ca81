package wire

// Most replies have the progress and the claim of one producer, and protobuf takes as long for those two maps as for all the rest.

import (
	"encoding/binary"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fernway/treetop/internal/core/coding"
)

// A producer is the last that a room's replies have named, with room for its claim.
type producer struct {
	name   string
	claims map[string]*Claim
	claim  Claim
}

// mergeProducer takes a field of a reply's head, and the message that it is in. It reports whether that
// was the only entry of the progress or the claims, in the usual form, and has been merged. s may be nil.
func (s *spares) mergeProducer(holder unsafe.Pointer, id fieldID, data []byte) bool {
	if s == nil || id != progressField && id != claimsField {
		return false
	}
	r := &coding.Decoder{Rest: data}
	name, named := cutBytes(r, 1)
	if !named || !utf8.Valid(name) {
		return false
	}
	if s.name != string(name) {
		s.name = string(name)
	}
	if id == progressField {
		standing, batch := (*Standing)(holder), cutVarint(r, 2)
		if standing.Progress != nil || r.Bad || len(r.Rest) > 0 {
			return false
		}
		standing.Progress = map[string]uint64{s.name: batch}
		return true
	}
	tip := (*Tip)(holder)
	claim, _ := cutBytes(r, 2)
	if tip.Claims != nil || r.Bad || len(r.Rest) > 0 || !s.readClaim(claim) {
		return false
	}
	if s.claims == nil {
		s.claims = map[string]*Claim{}
	}
	clear(s.claims)
	s.claims[s.name], tip.Claims = &s.claim, s.claims
	return true
}

// readClaim reports whether the data had only a claim's fields, and in order.
func (p *producer) readClaim(data []byte) bool {
	r := &coding.Decoder{Rest: data}
	p.claim.Batch, p.claim.After, p.claim.Sum = cutVarint(r, 1), cutVarint(r, 2), 0
	if cutTag(r, 3, protowire.Fixed64Type) {
		if sum := r.Take(8); sum != nil {
			p.claim.Sum = binary.LittleEndian.Uint64(sum)
		}
	}
	later, _ := cutBytes(r, 4)
	p.claim.Later = append(p.claim.Later[:0], later...)
	return !r.Bad && len(r.Rest) == 0
}

// cutTag reads a tag of one byte, if it comes next.
func cutTag(r *coding.Decoder, number protowire.Number, kind protowire.Type) bool {
	next := len(r.Rest) > 0 && uint64(r.Rest[0]) == protowire.EncodeTag(number, kind)
	if next {
		r.Rest = r.Rest[1:]
	}
	return next
}

// cutVarint reads a field if it comes next, and else returns 0.
func cutVarint(r *coding.Decoder, number protowire.Number) uint64 {
	if !cutTag(r, number, protowire.VarintType) {
		return 0
	}
	return r.Uvarint()
}

// cutBytes reads a field if it comes next.
func cutBytes(r *coding.Decoder, number protowire.Number) (_ []byte, found bool) {
	if !cutTag(r, number, protowire.BytesType) {
		return nil, false
	}
	return r.Bytes(), true
}
