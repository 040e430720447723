//! Recognises a TypeScript program's `t.sorted` and `t.queue` in its schema.
//!
//! There a collection is a field that names its root page, and a kind for its pages. The SDK lays
//! those out in `src/collections/items.ts`.

use hopwire_model::schema::{Field, Kind, Type};

pub struct Collection<'a> {
    pub page_kind: &'a str,
    pub item: Field,
    /// The members to sort by, as `t.sorted` takes them. A queue has none.
    pub order: Vec<&'a str>,
}

impl<'a> Collection<'a> {
    pub fn in_field(field: &Field, kinds: &'a [Kind]) -> Option<Self> {
        let Type::Record(members) = &field.r#type else { return None };
        let [Field { name, r#type: Type::Ref(root), .. }] = &members[..] else { return None };
        let page = kinds.iter().find(|kind| kind.name == root && kind.name.contains("_page"))?;
        let [pages, items, key, arrays @ ..] = &page.fields[..] else { return None };
        if name != "root" || pages.name != "pages" || items.name != "items" {
            return None;
        }
        let order = match (key.name.as_str(), &key.r#type) {
            ("numbers", _) => Vec::new(),
            ("order", Type::Array(words)) => {
                let Type::Enum(words) = &**words else { return None };
                words.iter().map(|word| word.strip_prefix('+').unwrap_or(word)).collect()
            }
            _ => return None,
        };
        let item = match arrays {
            [whole] if whole.name == "item" => member_in(whole)?,
            _ => {
                let members = arrays.iter().map(member_in).collect::<Option<_>>()?;
                Field { name: "item".into(), r#type: Type::Record(members), default: None }
            }
        };
        Some(Self { page_kind: &page.name, item, order })
    }
}

/// A page has an array for each member of an item. That array's default holds the member's.
fn member_in(array: &Field) -> Option<Field> {
    let Type::Array(r#type) = &array.r#type else { return None };
    Some(Field {
        name: array.name.strip_prefix("item_").unwrap_or(&array.name).into(),
        r#type: (**r#type).clone(),
        default: array.default_json().map(|values| values[0].to_string()),
    })
}

/// The kinds that the program's author declared.
pub fn without_pages(kinds: &[Kind]) -> Vec<Kind> {
    let fields = kinds.iter().flat_map(|kind| &kind.fields);
    let collections = fields.filter_map(|field| Collection::in_field(field, kinds));
    let memos = kinds.iter().filter_map(|kind| kind.memos.as_deref());
    let pages = Vec::from_iter(collections.map(|collection| collection.page_kind).chain(memos));
    kinds.iter().filter(|kind| !pages.contains(&kind.name.as_str())).cloned().collect()
}
