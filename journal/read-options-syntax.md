# How read options reach the readers

**Problem.** A file that has several readings needs a declaration, in manifests, TAP requests, the command and the console alike.

- One record, `ReadOptions`, parses and validates every option from text, so all four have the same spelling and errors.
- TAP has the repeatable `UPLOAD_OPTION=name,key=value`. A suffix of `UPLOAD` was rejected because pyvo builds that parameter itself, and a list in
  one value because commas and semicolons are values of `delimiter`. Unknown parameters are ignored, so a parameter for each key would
  have ignored a misspelled one.
- A job stores its uploads decoded, so its next owner needs no options.
- A load sends them in each `InputSplit`. They are part of its fingerprint only when set, so that older stored loads still resume, and no unit is
  reused after an option has changed.
