// Package wire holds the messages between coordinators and branches, and the
// packed encodings inside them. docs/internals/wire.md describes both.
//
// Nothing that a peer sends is trusted: every decoder checks its input, and
// allocates no more than a small multiple of the input's length.
package wire

//go:generate sh -c "protoc --plugin=protoc-gen-go=$(go tool -n protoc-gen-go) --go_out=. --go_opt=paths=source_relative ask.proto coverage.proto recap.proto session.proto"
