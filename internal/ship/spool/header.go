package spool

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

const (
	magic   = "#treetop-spool "
	version = 1
	// headerSize is one block of the file system.
	headerSize = 4096
	// sector is the part of the header that a spool cannot do without. A disk writes that much whole or not at all.
	sector = 512
)

var errNoHeader = errors.New("the spool has no header that fits it")

// A header is the first block of a spool. Offsets in it include Base.
type header struct {
	ID string `json:"id"`
	// Base is how many bytes have been cut from the file's start.
	Base int64 `json:"base"`
	// Freed is where the bytes that remain begin: Base+headerSize <= Freed <= the spool's end.
	Freed int64 `json:"freed"`
	// Dropped says that Freed was last moved by Keep, over lines that nobody had read.
	Dropped bool `json:"dropped,omitzero"`
	// Taken says that some of the lines may have been counted.
	Taken bool `json:"taken,omitzero"`
	// Reserved is where the allocated room ends. It is 0 before the first reserve.
	Reserved int64 `json:"reserved"`
	// Synced is where the lines end that a Keeper has read and synced: Synced <= the spool's end.
	// Those that it found torn, and that are not freed, lie between the two offsets of Torn.
	Synced int64    `json:"synced,omitzero"`
	Torn   [2]int64 `json:"torn,omitzero"`

	// Losses counts the times that lines may have failed to reach the file. The last was found at
	// the Unix time LostAt.
	Losses int64 `json:"losses,omitzero"`
	Cause  Cause `json:"cause,omitzero"`
	LostAt int64 `json:"lost_at,omitzero"`

	Logger *LoggerNote `json:"logger,omitzero"`
	Intent *intent     `json:"intent,omitzero"`

	Checks checks `json:"-"`
}

func (h header) encode() ([]byte, error) {
	fields, err := json.Marshal(h)
	text := fmt.Appendf(nil, "%s%d %08x %s", magic, version, crc32.ChecksumIEEE(fields), fields)
	if err == nil && len(text) > sector {
		err = fmt.Errorf("a header of %d bytes does not fit a sector", len(text))
	}
	block := append(bytes.Repeat([]byte{' '}, headerSize-1), '\n')
	copy(block, text)
	copy(block[sector:headerSize-tailSize], h.Checks.encode())
	return block, err
}

// headerAt reads a header from a place in the file.
func (f *file) headerAt(place int64) (h header, _ error) {
	block := make([]byte, headerSize)
	if _, err := f.fd.ReadAt(block, place); errors.Is(err, io.EOF) {
		return h, errNoHeader
	} else if err != nil {
		return h, err
	}
	var format int
	var sum uint32
	var fields []byte
	_, err := fmt.Sscanf(string(block[:sector]), magic+"%d %x %s", &format, &sum, &fields)
	if err != nil || sum != crc32.ChecksumIEEE(fields) {
		return h, errNoHeader
	}
	if format != version {
		return h, fmt.Errorf("the spool is from a newer release: it has format %d, and this build reads %d", format, version)
	}
	h.Checks = decodeChecks(block[sector:])
	return h, json.Unmarshal(fields, &h)
}

func (f *file) load() (err error) {
	f.header, err = f.headerAt(0)
	if err != nil {
		return err
	}
	err = f.measure()
	if err == nil && f.end < f.header.Freed {
		return errNoHeader
	}
	return err
}

func (f *file) measure() error {
	info, err := f.fd.Stat()
	if err == nil {
		f.end = f.header.Base + info.Size()
	}
	return err
}

// save makes the header durable.
func (f *file) save() error { return f.writeHeader(f.header, 0) }

func (f *file) writeHeader(h header, place int64) error {
	if err := f.putHeader(h, place); err != nil {
		return err
	}
	return f.fd.Sync()
}

func (f *file) putHeader(h header, place int64) error {
	block, err := h.encode()
	if err == nil {
		_, err = f.fd.WriteAt(block, place)
	}
	return err
}

// repair gives a header to a file that is new, truncated or damaged, or whose collapse was cut short.
func (f *file) repair() error {
	if place := firstData(f.fd); place > 0 {
		if _, err := f.headerAt(place); err == nil {
			return errors.Join(collapse(f.fd, place), f.load())
		}
	}
	f.header = header{ID: rand.Text()[:16], Freed: headerSize}
	if err := f.measure(); err != nil {
		return err
	}
	if f.end < headerSize {
		WriteInPlace(f.fd)
		// The cache may be appending too, and only an append cannot overwrite its line.
		if err := f.appendHeader(); err != nil {
			return err
		}
		if h, err := f.headerAt(0); err == nil && h.ID == f.header.ID {
			return f.load()
		}
	}
	// Nothing shows whether the lines that are here have been counted, so none of them will be.
	f.header.Taken = true
	return errors.Join(f.save(), f.load())
}

func (f *file) appendHeader() error {
	block, err := f.header.encode()
	if err != nil {
		return err
	}
	w, err := f.appender()
	if err != nil {
		return err
	}
	_, err = w.Write(block)
	return errors.Join(err, w.Sync(), w.Close())
}

// appender opens the same file again, for appending.
func (f *file) appender() (*os.File, error) {
	again, err := openExisting(f.path, os.O_WRONLY|os.O_APPEND)
	if err != nil {
		return nil, err
	}
	if again.inode != f.inode {
		return nil, errors.Join(ErrReplaced, again.fd.Close())
	}
	return again.fd, nil
}
