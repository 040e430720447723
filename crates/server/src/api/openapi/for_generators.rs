//! What generators of clients need of the OpenAPI document, beyond its being true.

use serde_json::{Map, Value, json};

pub fn adapt(document: &mut Value) {
    let schemas = &mut document["components"]["schemas"];
    schemas["Answer"] = flattened(&schemas["Answer"], schemas);
    spell_out(document);
}

/// Says throughout what generators would otherwise guess wrongly.
fn spell_out(value: &mut Value) {
    let integer = json!("integer");
    let sort = &value["type"];
    if *sort == integer || sort.as_array().is_some_and(|sorts| sorts.contains(&integer)) {
        // With no format it would get 32 bits, and so would a `u32`, which does not fit them signed.
        value["format"] = "int64".into();
    }
    for (media, content) in
        value.get_mut("content").and_then(Value::as_object_mut).into_iter().flatten()
    {
        // A body with no schema would be left out of the call.
        if !media.contains("json") && content["schema"].is_null() {
            content["schema"] = json!({"type": "string", "format": "binary"});
        }
    }
    match value {
        Value::Object(members) => members.values_mut().for_each(spell_out),
        Value::Array(elements) => elements.iter_mut().for_each(spell_out),
        _ => {}
    }
}

/// One object with the properties of all of a schema's parts. Generators merge a `oneOf` within an
/// `allOf` themselves, but then demand what only one alternative has, such as a refusal's `code`.
fn flattened(schema: &Value, schemas: &Value) -> Value {
    if let Some(name) = schema["$ref"].as_str().and_then(|path| path.rsplit('/').next()) {
        return flattened(&schemas[name], schemas);
    }
    let (parts, are_alternatives) = match (schema["allOf"].as_array(), schema["oneOf"].as_array()) {
        (Some(parts), _) => (parts, false),
        (_, Some(parts)) => (parts, true),
        _ => return schema.clone(),
    };
    let parts = Vec::from_iter(parts.iter().map(|part| flattened(part, schemas)));
    let mut properties = Map::new();
    for (name, property) in parts.iter().filter_map(|it| it["properties"].as_object()).flatten() {
        properties.entry(name).or_insert_with(|| property.clone());
    }
    let required = Vec::from_iter(properties.keys().filter(|name| {
        let demands =
            |it: &Value| it["required"].as_array().is_some_and(|it| it.contains(&json!(name)));
        if are_alternatives { parts.iter().all(demands) } else { parts.iter().any(demands) }
    }));
    let description = &schema["description"];
    json!({"type": "object", "description": description, "required": required, "properties": properties})
}
