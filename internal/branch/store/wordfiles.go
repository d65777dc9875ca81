package store

// Upkeep indexes the words of each key file (package words), so that a first filter need read few keys or none.
// The indexes are in files that have no name. They are no part of the folder's format, and are made again after each start.
// A pass reads the keys wherever an index is missing, damaged or unsure, so no answer depends on having one.

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/words"
)

// A wordFile has an index for each words.Keys keys of a key file.
type wordFile struct {
	*disk.BlockFile
	// dictionaries has the block of each index's dictionary. The pages of its lists follow that.
	dictionaries []int
}

const (
	// roomForWords must be free on the disk, since updates must not run out of room for an index's sake.
	roomForWords = 1 << 30
	// indexedAtOnce keys take about as long as timeSlice.
	indexedAtOnce = 1 << 10
)

var errRetired = errors.New("the key file has been retired")

// Close closes the file and its indexes.
func (k *keyFile) Close() {
	k.dropWords()
	k.BlockFile.Close()
}

func (k *keyFile) dropWords() {
	if w := k.words.Swap(nil); w != nil {
		w.Close()
	}
}

// yieldRoom drops the indexes if the disk has half of roomForWords or less.
func (s *Store) yieldRoom() {
	if s.room() > roomForWords/2 {
		return
	}
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	for _, file := range s.keyFiles {
		file.dropWords()
	}
}

// indexWords gives indexes to the key files that have none.
func (s *Store) indexWords() {
	s.filesMu.RLock()
	files := slices.DeleteFunc(slices.Clone(s.keyFiles), func(k *keyFile) bool { return k.words.Load() != nil || k.unindexable.Load() })
	s.filesMu.RUnlock()
	for _, file := range files {
		if s.hurried() || s.room() < roomForWords {
			return
		}
		if err := s.indexWordsOf(file); err != nil && !errors.Is(err, errRetired) && !file.unindexable.Load() {
			return // the other files would fail alike
		}
	}
}

func (s *Store) indexWordsOf(file *keyFile) (err error) {
	inUse := func(do func() error) error {
		s.filesMu.RLock()
		defer s.filesMu.RUnlock()
		select {
		case <-s.stop:
			return ErrClosed
		default:
		}
		if !slices.Contains(s.keyFiles, file) {
			return errRetired
		}
		return do()
	}
	w, builder, keys := new(wordFile), new(words.Builder), keyCursor{file: file, blocks: disk.BlockBuffer{Ahead: true}}
	addKeys := func(first, end int) error {
		for rank := first; rank < end; rank++ {
			key, err := keys.at(rank)
			if err != nil {
				file.unindexable.Store(true)
				return err
			}
			builder.Add(key)
		}
		return nil
	}
	w.BlockFile, err = s.folder.WriteUnnamed(disk.FileName(disk.KeysKind, 0), func(add func([]byte) error) (err error) {
		for first, block := 0, 0; first < file.Keys && err == nil; first += indexedAtOnce {
			s.pace.idle()
			end := min(first+indexedAtOnce, file.Keys)
			err = inUse(func() error { return addKeys(first, end) })
			if err != nil || end%words.Keys != 0 && end < file.Keys {
				continue
			}
			dictionary, lists := builder.Finish()
			w.dictionaries, block = append(w.dictionaries, block), block+1+blocksFor(len(lists), words.PageBytes)
			err = add(dictionary)
			for page := range slices.Chunk(lists, words.PageBytes) {
				err = cmp.Or(err, add(page))
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	taken := false
	err = inUse(func() error {
		taken = file.words.CompareAndSwap(nil, w)
		return nil
	})
	if !taken {
		w.Close()
	}
	return err
}

// A wordSearch puts a filter to the indexes of key files.
type wordSearch struct {
	search *words.Search
	// verdict is of one index of a file.
	verdict words.Verdict
	file    *wordFile
	index   int

	dictionary, page []byte
}

// A keySet has a bit for each key of a block of slots.
type keySet = [slotsPerBlock / keysPerBlock]uint64

// around returns which keys of the block of slots that has a rank are surely kept, and which may be.
// They are nil if the file has no index. The caller holds filesMu.
func (ws *wordSearch) around(file *keyFile, rank int) (sure, maybe *keySet) {
	w, index := file.words.Load(), rank/words.Keys
	if w == nil {
		return nil, nil
	}
	if ws.file != w || ws.index != index {
		block := w.dictionaries[index]
		dictionary, err := w.Read(block, &ws.dictionary)
		if err == nil {
			err = ws.search.In(dictionary, func(n int) ([]byte, error) { return w.Read(block+1+n, &ws.page) }, &ws.verdict)
		}
		if err != nil { // upkeep makes it again
			ws.file = nil
			file.dropWords()
			return nil, nil
		}
		ws.file, ws.index = w, index
	}
	at := rank % words.Keys / slotsPerBlock * len(keySet{})
	return (*keySet)(ws.verdict.Sure[at:]), (*keySet)(ws.verdict.Maybe[at:])
}
