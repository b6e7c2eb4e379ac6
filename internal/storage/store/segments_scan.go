package store

import "errors"

// Visitor receives the content of a log in order. Its first error ends the scan. A nil field ignores its events.
type Visitor struct {
	// VisitRecord may retain payload.
	VisitRecord func(position Position, payload []byte) error
	// VisitDamage receives positions that were durable, and at which no valid record can be found now.
	VisitDamage func(Range) error

	visitMarker func(Position)
}

func (v Visitor) reportDamage(begin, end Position) error {
	if v.VisitDamage == nil || end <= begin+recordHeaderBytes { // A range that short held only a marker.
		return nil
	}
	return v.VisitDamage(Range{begin, end})
}

// Scan visits the durable records that start from the record boundary begin up to end, exclusive. It returns the
// boundary at which the next scan continues.
func (s *Segments) Scan(begin, end Position, visitor Visitor) (position Position, err error) {
	reader := segmentReader{segments: s}
	defer func() { err = errors.Join(err, closeOptional(&reader.file)) }()
	durableEnd := s.GetBounds().End
	for position = begin; err == nil && position < min(end, durableEnd); {
		var segment extent
		segment, err = reader.openSegment(position)
		segment.end = min(segment.end, durableEnd)
		if errors.Is(err, ErrNotFound) {
			position, err = segment.end, visitor.reportDamage(position, segment.end)
		} else if err == nil {
			position, err = segment.scanRecords(position, min(end, segment.end), false, visitor)
		}
	}
	return position, err
}

// scanRecords visits the records that start from position up to end, and returns the boundary after them. If mayBeTorn
// is set, it stops at an invalid record that no marker follows.
func (e extent) scanRecords(position, end Position, mayBeTorn bool, visitor Visitor) (Position, error) {
	for position < end {
		payload, err := e.readRecord(position)
		next := position + recordHeaderBytes + uint64(len(payload))
		switch {
		case errors.Is(err, errInvalidRecord):
			if mayBeTorn {
				if marker, err := e.findMarkerAfter(position); err != nil || marker == e.end {
					return position, err
				}
			}
			if next, err = e.skipDamage(position); err == nil {
				err = visitor.reportDamage(position, next)
			}
		case err != nil:
		case payload == nil && visitor.visitMarker != nil:
			visitor.visitMarker(position)
		case payload != nil && visitor.VisitRecord != nil:
			err = visitor.VisitRecord(position, payload)
		}
		if err != nil {
			return position, err
		}
		position = next
	}
	return position, nil
}
