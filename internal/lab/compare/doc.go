// Package compare holds Treetop against the two methods in common use, on the
// lab's traffic.
//
// One is exact and ships every group. [ClickHouse] runs the real program beside
// a real fleet, with the same counts and the same links. The other takes one
// round and can be wrong, as in Elasticsearch's terms aggregation. [OneRound]
// is a reimplementation of that rule, and counts its errors.
package compare
