# An export changed a description with a control character

- **Found by.** An independent model-run reading of the code.
- **Symptom.** The exported manifest had the description as base64.
- **Cause.** That is SnakeYAML's default for unprintable text.
- **Fix.** The manifest escapes such characters.
- **Cost.** None.
- **Test.** `ReleaseLoadTest.exportsDescriptionWithControlCharacter`.
