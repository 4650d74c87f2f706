// Verifies the log in the working directory with golang.org/x/mod. GoInteroperabilityTest writes the input.
package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

const tileHeight = 8

type proofCase struct {
	Checkpoint    string
	Index         int64
	Inclusion     tlog.RecordProof
	OldCheckpoint string `json:"old_checkpoint"`
	Consistency   tlog.TreeProof
}

type input struct {
	VerifierKey string `json:"verifier_key"`
	Checkpoint  string
	Cases       []proofCase
}

// tileFiles reads C2SP tiles, whose paths lack the height.
type tileFiles struct{}

func (tileFiles) Height() int { return tileHeight }

func (tileFiles) SaveTiles([]tlog.Tile, [][]byte) {}

func (tileFiles) ReadTiles(tiles []tlog.Tile) ([][]byte, error) {
	var contents [][]byte
	for _, tile := range tiles {
		contents = append(contents, readTile(tile))
	}
	return contents, nil
}

func readTile(tile tlog.Tile) []byte {
	content, err := os.ReadFile(strings.NewReplacer("tile/8/data", "tile/entries", "tile/8", "tile").Replace(tile.Path()))
	exitOnError(err, "tile")
	return content
}

func readEntries(size int64) [][]byte {
	var entries [][]byte
	for _, tile := range tlog.NewTiles(tileHeight, 0, size) {
		if tile.L != 0 || (tile.W < 1<<tileHeight && tile.N<<tileHeight+int64(tile.W) != size) {
			continue
		}
		tile.L = -1
		for bundle := readTile(tile); len(bundle) > 0; {
			end := 2 + int(binary.BigEndian.Uint16(bundle))
			entries = append(entries, bundle[2:end])
			bundle = bundle[end:]
		}
	}
	return entries
}

func openCheckpoint(text string, verifier note.Verifier) tlog.Tree {
	opened, err := note.Open([]byte(text), note.VerifierList(verifier))
	exitOnError(err, "checkpoint")
	lines := strings.Split(opened.Text, "\n")
	size, err := strconv.ParseInt(lines[1], 10, 64)
	exitOnError(err, "checkpoint size")
	hash, err := tlog.ParseHash(lines[2])
	exitOnError(err, "checkpoint hash")
	return tlog.Tree{N: size, Hash: hash}
}

func exitOnError(err error, format string, arguments ...any) {
	if err != nil {
		log.Fatalf("%s: %v", fmt.Sprintf(format, arguments...), err)
	}
}

func main() {
	encoded, err := os.ReadFile("input.json")
	exitOnError(err, "input")
	var in input
	exitOnError(json.Unmarshal(encoded, &in), "input")
	verifier, err := note.NewVerifier(in.VerifierKey)
	exitOnError(err, "verifier key")

	tree := openCheckpoint(in.Checkpoint, verifier)
	entries := readEntries(tree.N)
	indexes := make([]int64, tree.N)
	for index := range indexes {
		indexes[index] = tlog.StoredHashIndex(0, int64(index))
	}
	leafHashes, err := tlog.TileHashReader(tree, tileFiles{}).ReadHashes(indexes)
	exitOnError(err, "tiles")
	for index, entry := range entries {
		if tlog.RecordHash(entry) != leafHashes[index] {
			log.Fatalf("entry %d does not have its leaf hash", index)
		}
	}

	for _, each := range in.Cases {
		newer := openCheckpoint(each.Checkpoint, verifier)
		older := openCheckpoint(each.OldCheckpoint, verifier)
		exitOnError(tlog.CheckRecord(each.Inclusion, newer.N, newer.Hash, each.Index, leafHashes[each.Index]),
			"inclusion of %d in %d", each.Index, newer.N)
		exitOnError(tlog.CheckTree(each.Consistency, newer.N, newer.Hash, older.N, older.Hash),
			"consistency from %d to %d", older.N, newer.N)
	}
	fmt.Printf("verified %d entries and %d cases\n", len(entries), len(in.Cases))
}
