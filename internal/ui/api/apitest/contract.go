// Package apitest compares routes, Go types and responses with openapi.yaml, for the tests of the
// packages that serve its operations.
package apitest

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"
)

// Contract is a valid OpenAPI document.
type Contract struct {
	*openapi3.T
	t      *testing.T
	router routers.Router
}

// LoadContract reads and validates the document at path.
func LoadContract(t *testing.T, path string) *Contract {
	document, err := openapi3.NewLoader().LoadFromFile(path)
	require.NoError(t, err)
	document.Servers = nil // the router then matches any host
	router, err := legacy.NewRouter(document)
	require.NoError(t, err)
	return &Contract{document, t, router}
}

// ListPatterns returns the ServeMux pattern of each operation that has exactly tags.
func (c *Contract) ListPatterns(tags ...string) (patterns []string) {
	for path, item := range c.Paths.Map() {
		for method, operation := range item.Operations() {
			if slices.Equal(operation.Tags, tags) {
				patterns = append(patterns, method+" "+path)
			}
		}
	}
	return patterns
}

// CheckSchema requires the properties of a schema to be the JSON fields of value.
func (c *Contract) CheckSchema(name string, value any) {
	var fields []string
	structure := reflect.TypeOf(value)
	for _, field := range reflect.VisibleFields(structure) {
		if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" && structure.Field(field.Index[0]).Tag.Get("json") != "-" && key != "-" {
			fields = append(fields, key)
		}
	}
	require.Contains(c.t, c.Components.Schemas, name)
	schema := c.Components.Schemas[name].Value
	properties := slices.Collect(maps.Keys(schema.Properties))
	for _, part := range schema.AllOf {
		properties = slices.AppendSeq(properties, maps.Keys(part.Value.Properties))
	}
	require.ElementsMatch(c.t, fields, properties, name)
}

// CheckResponse validates the response to request, if the document has an operation for request.
func (c *Contract) CheckResponse(request *http.Request, status int, header http.Header, body []byte) {
	if route, parameters, err := c.router.FindRoute(request); err == nil {
		require.NoError(c.t, openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route},
			Status:                 status, Header: header, Body: io.NopCloser(bytes.NewReader(body)),
			Options: &openapi3filter.Options{IncludeResponseStatus: true},
		}))
	}
}
