package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mirrorNameFormat holds a file's generation, its first position and the version of the record framing.
const mirrorNameFormat = "%08x-%016x.v1"

// Mirror keeps a copy of the newest records of a Segments in a second directory, so that they survive the loss of the first. It
// is not safe for concurrent use.
//
// The source may have been deleted or restored since an earlier process wrote the mirror, so each process writes its own
// generation of files, and deletes the previous generation once its own is complete.
type Mirror struct {
	fileOpener
	source       *Segments
	backlog      *mirrorBacklog
	fileBytes    uint64 // The size from which a file takes no more records.
	generation   uint64
	earlierFiles []mirrorFile // Of earlier generations, in the order of their names.
	files        []mirrorFile // In the order of their positions.
	// unreadableFiles are of earlier generations too. The device has failed a read of each, so they are set aside.
	unreadableFiles []mirrorFile
}

// mirrorFile holds a range of positions of the source.
type mirrorFile struct {
	Range
	generation uint64
}

// OpenMirror returns the mirror of the newest retainedBytes of source in directory, and passes every intact record that earlier
// processes left there to visitRecord. It writes nothing.
func OpenMirror(source *Segments, directory string, retainedBytes uint64, visitRecord func(payload []byte)) (*Mirror, error) {
	m := &Mirror{
		fileOpener: newFileOpener(source.fileSystem, directory), source: source, fileBytes: source.segmentBytes,
		backlog: &mirrorBacklog{retainedBytes: retainedBytes, chunkBytes: min(maxChunkBytes, source.segmentBytes/16)},
	}
	names, err := ListDirectory(m.fileSystem, directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var file mirrorFile
		if _, err := fmt.Sscanf(name, mirrorNameFormat, &file.generation, &file.Begin); err != nil || name != file.getName() {
			return nil, fmt.Errorf("%s holds %q, which is not a mirror file in format version 1", directory, name)
		}
		m.generation = file.generation + 1
		m.fileSystem = NewRetryingFS(m.fileSystem)
		if err := m.scanFile(file, visitRecord); m.fileSystem.GetFailure() != nil {
			m.unreadableFiles = append(m.unreadableFiles, file)
			continue
		} else if err != nil {
			return nil, fmt.Errorf("read %s: %w", m.getPath(file), err)
		}
		m.earlierFiles = append(m.earlierFiles, file)
	}
	source.syncMutex.Lock()
	defer source.syncMutex.Unlock()
	source.backlogMutex.Lock()
	defer source.backlogMutex.Unlock()
	source.backlog, source.backlogEnd = m.backlog, 0
	return m, m.backlog.loadSource(source)
}

func (f mirrorFile) getName() string { return fmt.Sprintf(mirrorNameFormat, f.generation, f.Begin) }

func (m *Mirror) getPath(file mirrorFile) string {
	return m.fileSystem.PathJoin(m.directory, file.getName())
}

func (m *Mirror) scanFile(file mirrorFile, visitRecord func([]byte)) (err error) {
	reader, content, err := m.openExtent(m.getPath(file), file.Begin)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	_, err = content.scanRecords(content.begin, content.end, false, Visitor{VisitRecord: func(_ Position, payload []byte) error {
		visitRecord(payload)
		return nil
	}})
	return err
}

// Update makes the newest records of the source durable in the mirror, and deletes older files. It can run during the source's Sync of
// the same records. After an error it can be called again.
func (m *Mirror) Update() error {
	if len(m.earlierFiles) > 0 { // The source may have taken more from them than the mirror retains.
		if err := m.source.Sync(); err != nil {
			return err
		}
	}
	m.source.extendBacklog()
	err := m.addFiles()
	if err == nil {
		err = m.removeFiles(&m.earlierFiles, func(mirrorFile) bool { return true })
	}
	if err != nil {
		return fmt.Errorf("write to %s: %w", m.directory, err)
	}
	for ; len(m.unreadableFiles) > 0; m.unreadableFiles = m.unreadableFiles[1:] {
		file, asideDirectory := m.unreadableFiles[0], m.directory+asideSuffix
		if m.fileSystem.MkdirAll(asideDirectory, 0o700) == nil { // A damaged inode may prevent the rename for good.
			_ = m.fileSystem.Rename(m.getPath(file), m.fileSystem.PathJoin(asideDirectory, file.getName()))
		}
	}
	return nil
}

func (m *Mirror) addFiles() error {
	chunks, begin := m.backlog.listChunks()
	if len(m.earlierFiles) > 0 { // Only the oldest generation was completed.
		oldest := m.earlierFiles[0].generation
		if err := m.removeFiles(&m.earlierFiles, func(file mirrorFile) bool { return file.generation > oldest }); err != nil {
			return err
		}
	}
	// The newest obsolete file stays for reuse.
	obsoleteCount := sort.Search(len(m.files), func(index int) bool { return m.files[index].End > begin })
	if obsoleteCount > 1 {
		spare := m.files[obsoleteCount-1]
		if err := m.removeFiles(&m.files, func(file mirrorFile) bool { return file.Begin < spare.Begin }); err != nil {
			return err
		}
	}
	for len(chunks) > 0 {
		file, err := m.selectFile(chunks[0].begin, begin)
		if err != nil {
			return err
		}
		chunkCount, end := 0, file.End
		for chunkCount < len(chunks) && chunks[chunkCount].begin == end && end-file.Begin < m.fileBytes {
			chunkCount, end = chunkCount+1, chunks[chunkCount].getEnd()
		}
		if err := m.writeChunks(*file, chunks[:chunkCount]); err != nil {
			return err
		}
		file.End, chunks = end, chunks[chunkCount:]
		m.backlog.removeBefore(end)
	}
	return nil
}

// selectFile returns the newest file if it still exists, ends at position and has room, or else a new one.
//
// A file that ends at or below obsoleteEnd becomes the new one. Overwriting it allocates neither disk blocks nor cached pages, and its
// fsync commits no metadata. Its old records are invalid at their new positions.
func (m *Mirror) selectFile(position, obsoleteEnd Position) (*mirrorFile, error) {
	if last := len(m.files) - 1; last >= 0 && m.files[last].End == position && position-m.files[last].Begin < m.fileBytes {
		if _, err := m.fileSystem.Stat(m.getPath(m.files[last])); !errors.Is(err, fs.ErrNotExist) {
			return &m.files[last], err
		}
		m.files = m.files[:last]
	}
	file := mirrorFile{Range: Range{position, position}, generation: m.generation}
	m.hasDirectory = false // It may have been deleted too.
	isReused := len(m.files) > 0 && m.files[0].End <= obsoleteEnd
	if isReused {
		obsoletePath := m.getPath(m.files[0])
		if isReused = m.fileSystem.Rename(obsoletePath, m.getPath(file)) == nil; !isReused {
			if err := removeIfPresent(m.fileSystem, obsoletePath); err != nil {
				return nil, err
			}
		}
		m.files = slices.Delete(m.files, 0, 1)
	}
	created, err := m.openDurable(m.getPath(file), !isReused)
	if err != nil {
		return nil, errors.Join(err, removeIfPresent(m.fileSystem, m.getPath(file)))
	}
	m.files = append(m.files, file)
	return &m.files[len(m.files)-1], created.Close()
}

func (m *Mirror) writeChunks(file mirrorFile, chunks []buffer) (err error) {
	target, err := m.fileSystem.OpenReadWrite(m.getPath(file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for _, chunk := range chunks {
		if _, err := target.WriteAt(chunk.data, int64(chunk.begin-file.Begin)); err != nil {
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
