package keyindex

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

const (
	runNameFormat = "%d-%d.run" // The key counts at its start and its end.
	// temporaryPrefix is also that of the files of atomicfile.
	temporaryPrefix = ".staging-"
	// abandonedAge is the time without a write after which a temporary file counts as that of a killed process.
	abandonedAge = time.Hour
)

func (x *Index) describeStorageError(err error) error {
	return fmt.Errorf("%w %s: %w", ErrStorage, x.config.Directory, err)
}

func buildMemoryRun(header *runHeader, entries iter.Seq2[entry, error]) (*run, error) {
	content := bytes.NewBuffer(make([]byte, 0, (header.countKeys()/meanPageEntries+3)*pageBytes))
	if err := writeRun(content, header, entries); err != nil {
		return nil, err
	}
	return newRun(header, bytes.NewReader(content.Bytes()), func() {}).addFilters(), nil
}

// createTemporaryFile returns a file that closeFile deletes. On Unix it does not outlive the process either.
func (x *Index) createTemporaryFile() (file *os.File, closeFile func(), err error) {
	if err = os.MkdirAll(x.config.Directory, 0o700); err == nil {
		file, err = os.CreateTemp(x.config.Directory, temporaryPrefix)
	}
	if err != nil {
		return nil, nil, x.describeStorageError(err)
	}
	_ = os.Remove(file.Name()) // Windows refuses that while the file is open.
	return file, func() { _, _ = file.Close(), os.Remove(file.Name()) }, nil
}

// buildTemporaryRun returns a run in a file that no other process reads.
func (x *Index) buildTemporaryRun(header *runHeader, entries iter.Seq2[entry, error]) (*run, error) {
	file, closeFile, err := x.createTemporaryFile()
	if err != nil {
		return nil, err
	}
	if err := writeRun(file, header, entries); err != nil {
		closeFile()
		return nil, x.describeStorageError(err)
	}
	return newRun(header, file, closeFile), nil
}

// openRun returns the run in the file with name, or nil unless that starts with an intact header of this account.
func (x *Index) openRun(name string) *run {
	file, err := os.Open(filepath.Join(x.config.Directory, name))
	if err != nil {
		return nil
	}
	header, isIntact := readHeader(file)
	if !isIntact || header != *x.newHeader(header.start, header.end) || header.formatName() != name {
		_ = file.Close()
		return nil
	}
	opened := newRun(&header, file, func() { _ = file.Close() }).addFilters()
	opened.path = file.Name()
	return opened
}

func (h *runHeader) formatName() string {
	return fmt.Sprintf(runNameFormat, h.start.Count, h.end.Count)
}

// openExpectedRun returns the file of the run with header, or nil.
func (x *Index) openExpectedRun(header *runHeader) *run {
	opened := x.openRun(header.formatName())
	if opened != nil && opened.runHeader != *header {
		opened.close()
		return nil
	}
	return opened
}

// storeRun returns the file of the run with header, and writes it unless another process has. It returns nil without an
// error if another process has replaced that file by a larger one meanwhile.
func (x *Index) storeRun(header *runHeader, entries iter.Seq2[entry, error]) (*run, error) {
	stored := x.openExpectedRun(header)
	if stored == nil {
		err := os.MkdirAll(x.config.Directory, 0o700)
		if err == nil {
			err = atomicfile.Write(filepath.Join(x.config.Directory, header.formatName()), 0o600,
				func(output io.Writer) error { return writeRun(output, header, entries) })
		}
		// Windows does not replace a file that another process wrote meanwhile and has open.
		switch stored = x.openExpectedRun(header); {
		case stored != nil:
		case err == nil || errors.Is(err, ErrDamaged):
			return nil, err
		default:
			return nil, x.describeStorageError(err)
		}
	}
	return stored, nil
}

// openCachedRuns returns every run of the account in the directory, after checking that it is writable.
func (x *Index) openCachedRuns() (runs []*run, err error) {
	_, closeFile, err := x.createTemporaryFile()
	if err != nil {
		return nil, err
	}
	closeFile()
	// A file that vanishes between a listing and its opening has a successor, which the second listing shows.
	isOpen := map[string]bool{}
	for range 2 {
		files, err := os.ReadDir(x.config.Directory)
		if err != nil {
			closeRuns(runs)
			return nil, x.describeStorageError(err)
		}
		for _, file := range files {
			if isOpen[file.Name()] || !file.Type().IsRegular() {
				continue
			}
			if opened := x.openRun(file.Name()); opened != nil {
				runs, isOpen[file.Name()] = append(runs, opened), true
			}
		}
	}
	return runs, nil
}

// selectRuns returns the runs among candidates that link the empty chain to a high one with at most maxCount keys.
func selectRuns(candidates []*run, maxCount uint64) (selected []*run) {
	for chain := (protocol.KeyChain{}); ; {
		var longest *run
		for _, candidate := range candidates {
			if candidate.start == chain && candidate.end.Count <= maxCount && (longest == nil || candidate.end.Count > longest.end.Count) {
				longest = candidate
			}
		}
		if longest == nil {
			return selected
		}
		selected, chain = append(selected, longest), longest.end
	}
}

// removeObsoleteFiles deletes abandoned temporary files, and the runs that a file among runs contains. It ignores
// errors, because a later call or another process tries again.
func (x *Index) removeObsoleteFiles(runs []*run) {
	files, _ := os.ReadDir(x.config.Directory)
	for _, file := range files {
		var startCount, endCount uint64
		isObsolete := false
		if strings.HasPrefix(file.Name(), temporaryPrefix) {
			information, err := file.Info()
			isObsolete = err == nil && time.Since(information.ModTime()) > abandonedAge
		} else if _, err := fmt.Sscanf(file.Name(), runNameFormat, &startCount, &endCount); err == nil {
			for _, kept := range runs {
				isContained := kept.start.Count <= startCount && endCount <= kept.end.Count && file.Name() != kept.formatName()
				isObsolete = isObsolete || (isContained && kept.path != "")
			}
		}
		if isObsolete {
			_ = os.Remove(filepath.Join(x.config.Directory, file.Name()))
		}
	}
}
