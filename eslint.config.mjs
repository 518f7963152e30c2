import js from "@eslint/js";

// The type checker reports undefined names, and knows those of the browser.
export default [js.configs.recommended, { rules: { "no-undef": "off" } }];
