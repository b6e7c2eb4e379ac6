package spreadsheet

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
)

// archive holds the parts of an .xlsx file by normalized name. The workbook library is not used to read them, because it
// discards the errors of checksums, XML and string indexes, and returns the rows that it could decode.
type archive map[string]*zip.File

// relationship links a part to another.
type relationship struct {
	ID     string `xml:"Id,attr"`
	Type   string `xml:"Type,attr"`
	Target string `xml:"Target,attr"`
}

func normalizePartName(name string) string {
	return strings.ToLower(strings.TrimPrefix(strings.ReplaceAll(name, `\`, "/"), "/"))
}

func openArchive(data []byte) (archive, error) {
	reader, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	parts, remainingBytes := archive{}, uint64(MaxFileBytes)
	for _, part := range reader.File {
		name := normalizePartName(part.Name)
		if parts[name] != nil {
			return nil, fmt.Errorf("it has two parts named %.80q", part.Name)
		}
		if part.UncompressedSize64 > remainingBytes {
			return nil, fmt.Errorf("its unpacked size exceeds the limit of %d bytes", MaxFileBytes)
		}
		parts[name], remainingBytes = part, remainingBytes-part.UncompressedSize64
	}
	return parts, nil
}

// decodePart calls decodeRoot for the root element of the part name, and verifies the part's checksum.
func (a archive) decodePart(name string, decodeRoot func(*xml.Decoder, xml.StartElement) error) error {
	part := a[normalizePartName(name)]
	if part == nil {
		return fmt.Errorf("its part %.80q is missing", name)
	}
	content, err := part.Open()
	if err == nil {
		defer content.Close()
		decoder, rootCount := xml.NewDecoder(content), 0
		err = visitChildren(decoder, func(root xml.StartElement) error {
			rootCount++
			return decodeRoot(decoder, root)
		})
		if errors.Is(err, io.EOF) {
			if rootCount == 1 {
				return nil
			}
			err = fmt.Errorf("%d root elements, expected 1", rootCount)
		}
	}
	return fmt.Errorf("its part %.80q is damaged: %w", name, err)
}

func (a archive) unmarshalPart(name string, target any) error {
	return a.decodePart(name, func(decoder *xml.Decoder, root xml.StartElement) error { return decoder.DecodeElement(target, &root) })
}

// readRelationships returns the relationships of the part name, each with the last element of its type and an absolute target.
func (a archive) readRelationships(name string) ([]relationship, error) {
	var part struct {
		Relationships []relationship `xml:"Relationship"`
	}
	directory, base := path.Split(name)
	err := a.unmarshalPart(directory+"_rels/"+base+".rels", &part)
	for index := range part.Relationships {
		link := &part.Relationships[index]
		if link.Type = path.Base(link.Type); !path.IsAbs(link.Target) {
			link.Target = path.Join(directory, link.Target)
		}
	}
	return part.Relationships, err
}

// findPart returns the name of the part that links give partType, or else defaultName if that part exists, or else "".
func (a archive) findPart(links []relationship, partType, defaultName string) string {
	for _, link := range links {
		if link.Type == partType {
			return link.Target
		}
	}
	if a[normalizePartName(defaultName)] == nil {
		return ""
	}
	return defaultName
}

// visitChildren calls visitChild for each child of the current element. visitChild must consume the child up to its end.
func visitChildren(decoder *xml.Decoder, visitChild func(xml.StartElement) error) error {
	for {
		token, err := decoder.Token()
		switch token := token.(type) {
		case xml.StartElement:
			err = visitChild(token)
		case xml.EndElement:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// readText consumes the current element, and returns its character data.
func readText(decoder *xml.Decoder) (string, error) {
	var text strings.Builder
	for {
		token, err := decoder.Token()
		switch token := token.(type) {
		case xml.CharData:
			text.Write(token)
		case xml.StartElement:
			err = fmt.Errorf("element <%.40s> inside text", token.Name.Local)
		case xml.EndElement:
			return text.String(), nil
		}
		if err != nil {
			return "", err
		}
	}
}

func getAttribute(element xml.StartElement, name string) string {
	for _, attribute := range element.Attr {
		if attribute.Name.Local == name {
			return attribute.Value
		}
	}
	return ""
}
