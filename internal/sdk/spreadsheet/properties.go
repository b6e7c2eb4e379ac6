package spreadsheet

// customPropertiesPart is the XML of a workbook's custom document properties, which spreadsheet programs preserve.
type customPropertiesPart struct {
	Properties []struct {
		Name string `xml:"name,attr"`
		Text string `xml:"lpwstr"`
	} `xml:"property"`
}

// ReadProperty returns the custom document property name of the workbook data, or "" if it has none.
func ReadProperty(data []byte, name string) (string, error) {
	parts, err := openArchive(data)
	if err != nil {
		return "", err
	}
	return parts.readProperty(name)
}

// ReadProperty returns the custom document property name of the table's workbook, or "" if there is none.
func (t *Table) ReadProperty(name string) (string, error) {
	if t.source.sheet == nil {
		return "", nil
	}
	return t.source.sheet.book.parts.readProperty(name)
}

func (a archive) readProperty(name string) (string, error) {
	var part customPropertiesPart
	links, err := a.readRelationships("")
	if partName := a.findPart(links, "custom-properties", "docProps/custom.xml"); err == nil && a[normalizePartName(partName)] != nil {
		err = a.unmarshalPart(partName, &part)
	}
	for _, property := range part.Properties {
		if property.Name == name {
			return property.Text, err
		}
	}
	return "", err
}
