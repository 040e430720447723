"""Checks an OTLP/HTTP JSON request against OpenTelemetry's own definition of the protocol.

It reads the body on standard input. An unknown field or a wrong type is an error.
"""

import base64
import json
import sys

from google.protobuf.json_format import ParseDict
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

ID_BYTES = {"traceId": {16}, "spanId": {8}, "parentSpanId": {0, 8}}


def with_ids_in_base64(fields):
    """OTLP writes ids in hex, where protobuf's JSON has base64."""
    for name in ID_BYTES.keys() & fields.keys():
        raw = bytes.fromhex(fields[name])
        assert len(raw) in ID_BYTES[name], name
        fields[name] = base64.b64encode(raw).decode()
    return fields


request = ParseDict(json.load(sys.stdin, object_hook=with_ids_in_base64), ExportTraceServiceRequest())
spans = [span for r in request.resource_spans for scope in r.scope_spans for span in scope.spans]
assert spans
by_id = {span.span_id: span for span in spans}
assert len(by_id) == len(spans)
for span in spans:
    assert span.name and 0 < span.start_time_unix_nano <= span.end_time_unix_nano, span
    if span.kind != span.SPAN_KIND_SERVER:
        parent = by_id[span.parent_span_id]
        assert parent.trace_id == span.trace_id, span
        assert parent.start_time_unix_nano <= span.start_time_unix_nano, span
        assert span.end_time_unix_nano <= parent.end_time_unix_nano, span
