// Every field of a reply in the OpenAPI files reaches the caller, by the package's declared types.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { cases, ROOT } from "./shared.js";

const [ts, yaml] = ["typescript", "yaml"].map(createRequire(join(ROOT, "package.json")));
const index = fileURLToPath(import.meta.resolve("headwater-client")).replace(/js$/, "d.ts");
const program = ts.createProgram([index], { strict: true, module: ts.ModuleKind.NodeNext });
const checker = program.getTypeChecker();
const exported = checker.getExportsOfModule(
  checker.getSymbolAtLocation(program.getSourceFile(index)),
);

const named = (name) => checker.getAliasedSymbol(exported.find((it) => it.name === name));
const memberOf = (owner, name) => checker.getDeclaredTypeOfSymbol(named(owner)).getProperty(name);
const resultOf = (call) => checker.getTypeOfSymbol(call).getCallSignatures()[0].getReturnType();
const inCamelCase = (name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());

/** Paths such as `.payments.amount`. Lists and maps add nothing to a path. */
function* fields(schema, spec, at = "", openRefs = []) {
  if (typeof schema !== "object") return;
  const { $ref, properties = {}, oneOf = [], allOf = [], items, additionalProperties } = schema;
  if ($ref && !openRefs.includes($ref)) {
    yield* fields(spec.components.schemas[$ref.split("/").at(-1)], spec, at, [...openRefs, $ref]);
  }
  for (const [name, inner] of Object.entries(properties)) {
    yield `${at}.${name}`;
    yield* fields(inner, spec, `${at}.${name}`, openRefs);
  }
  for (const inner of [...oneOf, ...allOf, items, additionalProperties]) {
    yield* fields(inner, spec, at, openRefs);
  }
}

function has(type, steps) {
  if (steps.length === 0) return true;
  if (type.isUnion()) return type.types.some((it) => has(it, steps));
  const isWrapped = ["Promise", "AsyncGenerator", "Array"].includes(type.symbol?.name);
  const inner = isWrapped ? checker.getTypeArguments(type)[0] : type.getStringIndexType();
  if (inner) return has(inner, steps);
  const field = type.getProperty(steps[0]);
  return field !== undefined && has(checker.getTypeOfSymbol(field), steps.slice(1));
}
const stepsOf = (path) => path.split(".").slice(1);

const OWNERS = { "openapi.yaml": "Client", "wallet-openapi.yaml": "WalletService" };
const specOf = (name) => yaml.parse(readFileSync(join(ROOT, "docs", name), "utf8"));

for (const [name, { calls, no_call }] of Object.entries(cases("fields.json"))) {
  const spec = specOf(name);

  test(`each call gives all fields of its reply: ${name}`, () => {
    const dropped = [];
    for (const { operationId, responses } of Object.values(spec.paths).flatMap(Object.values)) {
      if (no_call.includes(operationId)) continue;
      const { methods, at = "", used_up = [] } = calls[operationId];
      const types = methods.map((it) => resultOf(memberOf(OWNERS[name], inCamelCase(it))));
      for (const path of fields(responses[200].content["application/json"].schema, spec)) {
        const isGiven = (it) => path.startsWith(at) && has(it, stepsOf(path.slice(at.length)));
        if (!used_up.includes(path) && !types.some(isGiven)) dropped.push(operationId + path);
      }
    }
    assert.deepEqual(dropped, []);
  });

  test(`an error has all its fields: ${name}`, () => {
    const schema = spec.components.schemas.Error;
    const problem = checker.getTypeOfSymbol(memberOf("ApiError", "problem"));
    const dropped = [...fields(schema, spec)].filter((it) => !has(problem, stepsOf(it)));
    dropped.push(
      ...Object.keys(schema.properties).filter((it) => !memberOf("ApiError", inCamelCase(it))),
    );
    assert.deepEqual(dropped, []);
  });
}

test("a post has all fields of its payment", () => {
  const spec = specOf("wallet-openapi.yaml");
  const posted = [...fields(spec.components.schemas.WebhookBody.properties.data, spec)];
  const type = resultOf(named("verifyWebhook"));
  assert.deepEqual(
    posted.filter((it) => !has(type, stepsOf(it))),
    [],
  );
});
