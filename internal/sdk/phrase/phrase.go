// Package phrase converts between a key and its recovery phrase: the 32-byte Ed25519 seed in the English BIP-39 encoding.
package phrase

import (
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/blinklabs-io/go-bip39"

	"github.com/nalora/nalora/protocol"
)

// WordCount is the length of a phrase.
const WordCount = 24

// Format returns the phrase of key.
func Format(key *protocol.PrivateKey) (string, error) {
	seed := key.Seed()
	return bip39.NewMnemonic(seed[:])
}

// Split accepts capitals, numbering and any separators.
func Split(phrase string) []string {
	phrase = strings.ReplaceAll(phrase, "\x00", "") // Windows PowerShell saves text as UTF-16.
	return strings.FieldsFunc(strings.ToLower(phrase), func(character rune) bool { return !unicode.IsLetter(character) })
}

// Parse quotes no word in its errors.
func Parse(phrase string) (*protocol.PrivateKey, error) {
	words := Split(phrase)
	if len(words) != WordCount {
		return nil, fmt.Errorf("the recovery phrase has %d words, expected %d", len(words), WordCount)
	}
	for index, word := range words {
		if _, isKnown := bip39.GetWordIndex(word); !isKnown {
			return nil, fmt.Errorf("word %d of the recovery phrase is not in the BIP-39 word list; check its spelling", index+1)
		}
	}
	seed, err := bip39.EntropyFromMnemonic(strings.Join(words, " "))
	if err != nil {
		return nil, errors.New("the checksum of the recovery phrase does not match: a word is wrong, or the order is")
	}
	return protocol.NewPrivateKey([32]byte(seed)), nil
}
