package avro

import (
	"errors"
	"fmt"
	"testing"
)

func TestARecordOfTooManyFieldsIsNotBuilt(t *testing.T) {
	schema := `{"type":"record","name":"r0","fields":[]}`
	for level := range 14 {
		schema = fmt.Sprintf(`{"type":"record","name":"r%d","fields":[{"name":"a","type":%s},{"name":"b","type":"r%d"}]}`, level+1, schema, level)
	}
	c := &Container{Header: map[string]string{SchemaKey: schema}, Records: make([]byte, 1<<20), Count: 1}
	if err := c.Each(func(Record) error { return errors.New("it was built") }); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}
