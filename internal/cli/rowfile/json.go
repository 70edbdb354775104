package rowfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// readJSON takes objects one after another, on any number of lines each, or one array of them.
func readJSON(data []byte, add func([]field) error) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	at := func(offset int64, err error) error {
		start := len(data) - len(bytes.TrimLeft(data[offset:], ", \t\r\n"))
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("the JSON ends too early; the file may be cut short")
		}
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:start], []byte("\n")), err)
	}
	array := bytes.TrimSpace(data)[0] == '['
	if array {
		if _, err := decoder.Token(); err != nil {
			return at(0, err)
		}
	}
	for decoder.More() {
		offset := decoder.InputOffset()
		record, err := readObject(decoder)
		if err == nil {
			err = add(record)
		}
		if err != nil {
			return at(offset, err)
		}
	}
	if array {
		if _, err := decoder.Token(); err != nil {
			return at(decoder.InputOffset(), err)
		}
	}
	if offset := decoder.InputOffset(); len(bytes.TrimSpace(data[offset:])) > 0 {
		return at(offset, errors.New("unexpected text after the last row"))
	}
	return nil
}

func readObject(decoder *json.Decoder) ([]field, error) {
	token, err := decoder.Token()
	if err != nil {
		return nil, err
	}
	if token != json.Delim('{') {
		return nil, errors.New(`each row must be a JSON object, such as {"key": "a", "value": "b"}`)
	}
	var record []field
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		var raw json.RawMessage
		if err := decoder.Decode(&raw); err != nil {
			return nil, err
		}
		f := field{name: fmt.Sprint(token), notString: raw[0] != '"'}
		if f.notString {
			var compact bytes.Buffer
			err = json.Compact(&compact, raw)
			f.text = compact.String()
		} else {
			err = json.Unmarshal(raw, &f.text)
		}
		if err != nil {
			return nil, err
		}
		record = append(record, f)
	}
	_, err = decoder.Token()
	return record, err
}
