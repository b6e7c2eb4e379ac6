package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// mirrorNameFormat holds a file's generation, its first position and the version of the record framing.
	mirrorNameFormat = "%08x-%016x.v1"
	copyBufferBytes  = 1 << 20
)

// Mirror keeps the newest records of a Segments in a second directory, so that they survive the loss of the first. A mirror file
// is a hard link to a segment, or a copy of its end if the directories cannot share a file. It is not safe for concurrent use.
//
// The source may have been deleted or restored since an earlier process wrote the mirror, so each process writes its own
// generation of files, and deletes the previous generation once its own is complete.
type Mirror struct {
	fileOpener
	source        *Segments
	retainedBytes uint64
	generation    uint64
	earlierFiles  []mirrorFile // Of earlier generations, in the order of their names.
	files         []mirrorFile // In the order of their positions.
	copyBuffer    []byte
}

// mirrorFile holds a range of positions of one segment.
type mirrorFile struct {
	Range
	generation uint64
	base       Position // Of the segment.
	isLink     bool
}

// OpenMirror returns the mirror of the newest retainedBytes of source in directory, and passes every intact record that earlier
// processes left there to visitRecord. It writes nothing.
func OpenMirror(source *Segments, directory string, retainedBytes uint64, visitRecord func(payload []byte)) (*Mirror, error) {
	m := &Mirror{fileOpener: fileOpener{fileSystem: source.fileSystem, directory: directory}, source: source, retainedBytes: retainedBytes}
	names, err := ListDirectory(m.fileSystem, directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var file mirrorFile
		if _, err := fmt.Sscanf(name, mirrorNameFormat, &file.generation, &file.Begin); err != nil || name != file.getName() {
			return nil, fmt.Errorf("%s holds %q, which is not a mirror file in format version 1", directory, name)
		}
		if err := m.scanFile(file, visitRecord); err != nil {
			return nil, fmt.Errorf("read %s: %w", m.getPath(file), err)
		}
		m.earlierFiles, m.generation = append(m.earlierFiles, file), file.generation+1
	}
	return m, nil
}

func (f mirrorFile) getName() string { return fmt.Sprintf(mirrorNameFormat, f.generation, f.Begin) }

func (m *Mirror) getPath(file mirrorFile) string {
	return m.fileSystem.PathJoin(m.directory, file.getName())
}

func (m *Mirror) scanFile(file mirrorFile, visitRecord func([]byte)) (err error) {
	reader, err := m.fileSystem.Open(m.getPath(file))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	information, err := reader.Stat()
	if err != nil {
		return err
	}
	content := extent{reader: reader, begin: file.Begin, end: file.Begin + uint64(information.Size())}
	_, err = content.scanRecords(content.begin, content.end, false, Visitor{VisitRecord: func(_ Position, payload []byte) error {
		visitRecord(payload)
		return nil
	}})
	return err
}

// Update makes the newest durable records of the source durable in the mirror, and deletes older files. It performs no I/O
// while the source appends to a linked segment. After an error it can be called again.
func (m *Mirror) Update() error {
	err := m.addFiles()
	if err == nil {
		err = m.removeFiles(&m.earlierFiles, func(mirrorFile) bool { return true })
	}
	if err != nil {
		return fmt.Errorf("write to %s: %w", m.directory, err)
	}
	return nil
}

func (m *Mirror) addFiles() error {
	end := m.source.GetBounds().End
	begin := end - min(end, m.retainedBytes)
	if len(m.earlierFiles) > 0 { // Only the oldest generation was completed.
		oldest := m.earlierFiles[0].generation
		if err := m.removeFiles(&m.earlierFiles, func(file mirrorFile) bool { return file.generation > oldest }); err != nil {
			return err
		}
	}
	if err := m.removeFiles(&m.files, func(file mirrorFile) bool { return file.End <= begin }); err != nil {
		return err
	}
	for _, segment := range m.source.listSegments(Range{begin, end}) {
		index := slices.IndexFunc(m.files, func(file mirrorFile) bool { return file.base == segment.Begin })
		if index < 0 {
			file, err := m.createFile(segment.Begin, max(segment.Begin, begin))
			if err != nil {
				return err
			}
			index, m.files = len(m.files), append(m.files, file)
		}
		file := &m.files[index]
		if !file.isLink && file.End < segment.End {
			if err := m.copyRange(*file, segment.End); err != nil {
				return err
			}
		}
		file.End = segment.End
	}
	return nil
}

// createFile links the segment at base, or else creates an empty file for its positions from begin on.
func (m *Mirror) createFile(base, begin Position) (mirrorFile, error) {
	link := mirrorFile{Range: Range{base, base}, generation: m.generation, base: base, isLink: true}
	if err := m.makeDirectory(); err != nil {
		return link, err
	}
	// A failed attempt may have left a file of that name.
	if err := removeIfPresent(m.fileSystem, m.getPath(link)); err != nil {
		return link, err
	}
	if m.fileSystem.Link(m.source.getPath(base), m.getPath(link)) == nil {
		return link, SyncDirectory(m.fileSystem, m.directory)
	}
	file := mirrorFile{Range: Range{begin, begin}, generation: m.generation, base: base}
	created, err := m.openDurable(m.getPath(file), true)
	if err != nil {
		return file, errors.Join(err, removeIfPresent(m.fileSystem, m.getPath(file)))
	}
	return file, created.Close()
}

// copyRange durably extends file up to end. It leaves a hole for what the source has lost.
func (m *Mirror) copyRange(file mirrorFile, end Position) (err error) {
	source, err := m.fileSystem.Open(m.source.getPath(file.base))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	target, err := m.fileSystem.OpenReadWrite(m.getPath(file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if m.copyBuffer == nil {
		m.copyBuffer = make([]byte, min(copyBufferBytes, m.retainedBytes))
	}
	for position := file.End; position < end; position += uint64(len(m.copyBuffer)) {
		byteCount, err := source.ReadAt(m.copyBuffer[:min(uint64(len(m.copyBuffer)), end-position)], int64(position-file.base))
		if err != nil && !IsUnreadable(err) {
			return err
		}
		if _, err := target.WriteAt(m.copyBuffer[:byteCount], int64(position-file.Begin)); err != nil {
			return err
		}
	}
	return target.SyncData()
}

// removeFiles durably deletes the elements of *files for which isObsolete holds. It needs no free space.
func (m *Mirror) removeFiles(files *[]mirrorFile, isObsolete func(mirrorFile) bool) error {
	if !slices.ContainsFunc(*files, isObsolete) {
		return nil
	}
	for _, file := range *files {
		if isObsolete(file) {
			if err := removeIfPresent(m.fileSystem, m.getPath(file)); err != nil {
				return err
			}
		}
	}
	*files = slices.DeleteFunc(*files, isObsolete)
	return SyncDirectory(m.fileSystem, m.directory)
}
