# KB420: one header byte above 0x7F closed the connection

**Symptom.** A Latin-1 byte in a field value closed the connection with QPACK_DECOMPRESSION_FAILED. A HEADERS frame over 16 KiB closed it too.

**Cause.** The QPACK decoder of `wtransport-proto` returns a map of UTF-8 strings, although HTTP allows those bytes. The map also hid repeated
fields and their order, so no request could be validated.

**Fix.** `h3`'s decoder returns the fields as bytes, in order. A malformed request gets a stream error, and an oversized one status 431.

**Tests.** `requests::field_value_need_not_be_utf8` in `webtransport`, and `malformed::*` in `http3`.
