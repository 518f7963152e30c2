# INPUT41: frame declarations were applied outside their scope, or lost in it

- **Found by.** An independent model-run test.
- **Symptom.** Positions were up to 2,100 arcsec off, without a message.
- **Cause.** `VoTableFrames` kept one "current COOSYS" and one map of PARAMs for each table, so GROUPs, nesting and forward references were lost. FITS took a frame from either the extension or the primary header, never from both. An equinox that did not start with four digits counted as absent.
- **Fix.** The VOTable's metadata is kept as a tree, and resolved at its end. `FrameKeywords` holds what one scope states; it inherits a missing system or equinox from the enclosing scope, unless the two contradict each other. It normalizes the notation of a year, and text that is neither a year nor a placeholder gives a frame that cannot be converted.
- **Limit.** A partial frame in a FITS extension without `INHERIT`, which the primary header would complete, is refused: writers mean either. `INFO` elements are not read, since they usually repeat a query.
- **Tests.** `FileFramesTest.appliesAVoTableDeclarationToItsScope`, `inheritsTheKeywordsOfThePrimaryHeader` and `readsEachNotationOfAnEquinox`.
