# An upload in base64 was read as its encoded text

Jetty returns a multipart part's bytes whatever its headers say, and base64 with line breaks is a valid one-column table. The same held for
quoted-printable parameters and nested multipart bodies.

`BodyEncodings` refuses every declared encoding, of a request or of a part that is used, other than the identities and a gzipped file.
Decoding was not built: RFC 7578 deprecates the header, and it would need a second copy of each upload under the same limits.
