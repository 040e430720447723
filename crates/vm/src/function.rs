//! Validates one function, and measures it for the meter and for the compiler.

use wasmparser::{FuncToValidate, FunctionBody, Operator, ValidatorResources};

use crate::InvalidModule;
use crate::limits::{FUNCTION_COMPLEXITY_MAX, LOCALS_MAX, LOOP_DEPTH_MAX, OPERANDS_MAX};
use crate::meter::Prices;
use crate::module::forbid;

const VALUE_BYTES: u32 = 8;

pub(crate) struct Function<'a> {
    pub body: FunctionBody<'a>,
    pub type_index: u32,
    /// The functions that it names in a `ref.func`.
    pub references: Vec<u32>,
    /// Its parameters included.
    pub locals: u32,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    deepest_operands: u32,
    calls: bool,
    /// The instructions that become code, and do not only name a value.
    operations: u64,
    /// The ways that control can branch or join.
    edges: u64,
    /// For each open block, whether it is a loop.
    open: Vec<bool>,
    open_loops: usize,
    deepest_loops: usize,
}

impl<'a> Function<'a> {
    pub fn validate(
        function: FuncToValidate<ValidatorResources>,
        body: FunctionBody<'a>,
    ) -> Result<Self, InvalidModule> {
        let type_index = function.ty;
        let mut validator = function.into_validator(Default::default());
        let parameters = validator.len_locals();
        validator.read_locals(&mut body.get_binary_reader())?;
        let locals = validator.len_locals();
        forbid(locals - parameters > LOCALS_MAX, "a function with too many locals")?;
        let (mut operators, mut counts) = (body.get_operators_reader()?, Counts::default());
        let mut references = Vec::new();
        while !operators.eof() {
            let (operator, offset) = operators.read_with_offset()?;
            validator.op(offset, &operator)?;
            forbid_hidden_state(&operator)?;
            counts.add(&operator, validator.operand_stack_height());
            forbid(counts.deepest_operands > OPERANDS_MAX, "a function with too many operands")?;
            if let Operator::RefFunc { function_index } = operator {
                references.push(function_index);
            }
        }
        operators.finish()?;
        Ok(Self { body, type_index, references, locals, counts })
    }

    /// What a call to it takes of the stack. That is more than asyncify writes for it, so any stack
    /// that runs can be unwound. One that calls nothing is never unwound, and takes none.
    pub fn frame_bytes(&self, prices: &Prices) -> u32 {
        let values =
            self.locals + self.counts.deepest_operands.saturating_sub(prices.free_operands);
        if self.counts.calls { prices.frame_bytes + VALUE_BYTES * values } else { 0 }
    }

    pub fn is_slow_to_compile(&self) -> bool {
        self.complexity() > FUNCTION_COMPLEXITY_MAX || self.counts.deepest_loops > LOOP_DEPTH_MAX
    }

    /// About how many microseconds the worst function of its size takes to compile, as fitted by
    /// the example `compile_time`. Each edge may carry every value. So it may all that the optimiser
    /// keeps to use again, which the square allows for.
    pub fn complexity(&self) -> u64 {
        let Counts { operations, edges, .. } = self.counts;
        let values = u64::from(self.values());
        200 + values + 25 * (operations + edges) + 2 * values * edges + operations.pow(2) / 256
    }

    fn values(&self) -> u32 {
        self.locals + self.counts.deepest_operands
    }
}

fn forbid_hidden_state(operator: &Operator) -> Result<(), InvalidModule> {
    use Operator::*;
    match operator {
        TableSet { .. }
        | TableGrow { .. }
        | TableFill { .. }
        | TableCopy { .. }
        | TableInit { .. } => forbid(true, "code that changes a table"),
        DataDrop { .. } | ElemDrop { .. } => forbid(true, "code that drops a segment"),
        _ => Ok(()),
    }
}

impl Counts {
    fn add(&mut self, operator: &Operator, operands: u32) {
        use Operator::*;
        self.deepest_operands = self.deepest_operands.max(operands);
        self.calls |= matches!(operator, Call { .. } | CallIndirect { .. });
        let (operations, edges) = match operator {
            LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | Drop | Nop | End => (0, 0),
            I32Const { .. } | I64Const { .. } => (0, 0),
            BrTable { targets } => (u64::from(targets.len()) + 1, u64::from(targets.len()) + 1),
            Loop { .. } | If { .. } | CallIndirect { .. } => (1, 2),
            Block { .. } | Else | Br { .. } | BrIf { .. } | Return => (1, 1),
            MemoryCopy { .. } | MemoryFill { .. } => (2, 1),
            _ => (1, 0),
        };
        self.operations += operations;
        self.edges += edges;
        match operator {
            Block { .. } | If { .. } => self.open.push(false),
            Loop { .. } => {
                self.open.push(true);
                self.open_loops += 1;
                self.deepest_loops = self.deepest_loops.max(self.open_loops);
            }
            End => self.open_loops -= usize::from(self.open.pop() == Some(true)),
            _ => {}
        }
    }
}
