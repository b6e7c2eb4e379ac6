package codec

import "crypto/sha256"

// AppendChecksum appends the SHA-256 of data to data.
func AppendChecksum(data []byte) []byte {
	checksum := sha256.Sum256(data)
	return append(data, checksum[:]...)
}

// CutChecksum returns the argument of AppendChecksum, and reports whether data ends with its correct checksum.
func CutChecksum(data []byte) (content []byte, isValid bool) {
	length := len(data) - sha256.Size
	if length < 0 || sha256.Sum256(data[:length]) != [sha256.Size]byte(data[length:]) {
		return nil, false
	}
	return data[:length], true
}
