package iso20022

import (
	"bytes"
	"io"
	"os"
	"runtime"
)

// spool holds what was written to it, until WriteTo has copied that.
type spool interface {
	io.WriteCloser
	io.WriterTo
}

// openSpool returns a temporary file, or memory on the systems of apps, which need not have a directory for one.
func openSpool() (spool, error) {
	if runtime.GOOS == "js" || runtime.GOOS == "android" {
		return new(memorySpool), nil
	}
	file, err := os.CreateTemp("", "nalora-statement-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // Then a killed process leaves no entries behind. Where an open file cannot be removed, Close does it.
	return fileSpool{file}, nil
}

type memorySpool struct{ bytes.Buffer }

func (*memorySpool) Close() error { return nil }

type fileSpool struct{ *os.File }

func (s fileSpool) WriteTo(output io.Writer) (int64, error) {
	if _, err := s.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	return s.File.WriteTo(output)
}

func (s fileSpool) Close() error {
	err := s.File.Close()
	_ = os.Remove(s.Name())
	return err
}
