import js from "@eslint/js";

export default [js.configs.recommended, {
  rules: {
    // TypeScript finds these, and knows the browser's own names.
    "no-undef": "off",
    "no-unused-vars": ["error", { ignoreRestSiblings: true }],
    eqeqeq: "error",
    "prefer-const": "error",
  },
}];
